"""Records the shifts of `record.py` with dead zones, shared records, guests and revocations.

python benchmarks/client_check/record_field.py OUTPUT_DIRECTORY --seed 1 --frequencies 8 --load 1200
python benchmarks/client_check/check_field.py OUTPUT_DIRECTORY
"""

import asyncio
import shutil
import subprocess
from contextlib import suppress
from random import Random

from clients import REQUEST_ERRORS
from record import DRAIN_S, RIDGEMESH, WARMUP_S, Workload, main

from ridgemesh.cli.applicant_options import read_applicants
from ridgemesh.crypto.identity import Identity
from ridgemesh.node.directory import load_node
from ridgemesh.node.key_files import format_key, read_key_file
from ridgemesh.provisioning.guests import open_delegate
from ridgemesh.testbed.scenario.model import SetLinksEvent
from ridgemesh.testbed.sim.medium import RadioLink

FORWARDERS, CARRIER = ["forwarder0", "forwarder1"], "carrier0"
FORWARDED_NAMES = ["canyon0", "canyon1", "canyon2"]  # The last is two handhelds from a relay.
CARRIED_NAMES = ["remote0", "remote1"]
GUESTS = OPEN_GUEST, REVOKED_GUEST, EXPIRING_GUEST = ["guest0", "guest1", "guest2"]
ADDED_NAMES = [*FORWARDERS, CARRIER, *FORWARDED_NAMES, *CARRIED_NAMES, *GUESTS]
STRONG_LINK = 20, 0.03  # The margin in dB, and the loss.
TEAM_NAMES, SHAPE_NAMES = ["Ridge", "Gully"], ["S1", "S2", "S3"]
COORDINATOR_VIEWS = (
    "/teams",
    "/members",
    "/people",
    "/shapes",
    "/briefing",
    "/markers",
    "/incidents",
    "/voice-log",
)
PERSISTENT_FILE_NAMES = "api.port", "api.token", "config.toml", "node.log"


def copy_node_files(source, destination):
    """Replace the keys and the membership files, which are outside the directory `state`."""
    destination.mkdir(parents=True, exist_ok=True)
    for path in list(destination.iterdir()):
        if path.is_file() and path.name not in PERSISTENT_FILE_NAMES:
            path.unlink()
    for path in source.iterdir():
        if path.is_file() and path.name not in PERSISTENT_FILE_NAMES:
            shutil.copy(path, destination)


class FieldWorkload(Workload):
    @classmethod
    def adapt_scenario(cls, document):
        relays, gateways = (
            [node["name"] for node in document["nodes"] if node["role"] == role]
            for role in ("relay", "gateway")
        )
        pairs = [(name, relays[0]) for name in FORWARDERS] + [FORWARDERS, CARRIED_NAMES]
        pairs += [(name, other) for name in FORWARDED_NAMES[:2] for other in FORWARDERS]
        pairs += [FORWARDED_NAMES[:2], FORWARDED_NAMES[1:], (CARRIER, gateways[-1])]
        pairs += zip(GUESTS, (relays[-1], gateways[0], gateways[1]), strict=True)
        return document | {
            "nodes": [{"name": name, "role": "handheld"} for name in ADDED_NAMES] + document["nodes"],
            "links": document["links"] + [[*pair, *STRONG_LINK] for pair in pairs],
        }

    def __init__(self, cluster, hubs, document, options, record_file, tasks):
        super().__init__(cluster, hubs, document, options, record_file, tasks)
        self.directory = options.output_directory
        self.district_directory = self.directory / "district"
        founders = [name for name in self.list_names("handheld")[:-1] if name not in ADDED_NAMES]
        self.revoked_founder, self.rover, *members = Random(f"{options.seed}/members").sample(founders, 6)
        self.teams = dict(zip(TEAM_NAMES, (members[:2], [*members[2:], FORWARDED_NAMES[0]]), strict=True))
        self.reserved_names = {*ADDED_NAMES, self.revoked_founder}
        self.delegate = self.list_names("coordinator")[1]  # Its disk is never replaced.
        self.revoked_names = [self.revoked_founder, REVOKED_GUEST]
        self.revoked_names += self.list_names("coordinator")[3:] * (options.seed % 2)
        self.off_duty_names.update(GUESTS)
        self.cards = {name: self.create_card(name) for name in GUESTS}
        for name, directory in cluster.directories.items():
            copy_node_files(directory, self.directory / "empty" / name)
        for name in self.list_names("coordinator"):
            self.clients.view_paths[name] += COORDINATOR_VIEWS
        for name in self.rover, *members, FORWARDED_NAMES[0], OPEN_GUEST:
            self.clients.view_paths[name] += "/teams", "/briefing"
        self.header_fields = {"forwarded_names": FORWARDED_NAMES, "carried_names": CARRIED_NAMES}
        self.header_fields |= {"guest_names": GUESTS}

    def create_card(self, name):
        path = self.directory / f"{name}.key"
        output = subprocess.check_output(
            [*RIDGEMESH, "card", path, f"Visitor {name}"], text=True, stderr=subprocess.DEVNULL
        )
        self.identities[name] = Identity(read_key_file(path, "identity"))
        return next(word for word in output.split() if word.startswith("RIDGEMESH-CARD"))

    def select_idle_handheld(self):
        excluded_names = self.sos_senders | self.reserved_names
        return self.random.choice([n for n in self.list_running_names("handheld") if n not in excluded_names])

    async def kill_node(self, name, disk="keep"):
        has_snapshot, directory = name in self.snapshot_names, self.cluster.directories[name]
        disk = await super().kill_node(name, disk)
        if not has_snapshot:
            copy_node_files(directory, self.directory / "stale" / name)
        if disk != "keep":
            copy_node_files(self.directory / disk / name, directory)
        return disk

    async def run_command(self, *arguments):
        """Repeat the command until it succeeds, since its node may be off. Return its output."""
        while True:
            process = await asyncio.create_subprocess_exec(
                *RIDGEMESH, *map(str, arguments), stdout=subprocess.PIPE, stderr=subprocess.STDOUT
            )
            output = (await process.communicate())[0].decode()
            fields = {"arguments": list(map(str, arguments)), "code": process.returncode, "output": output}
            self.clients.write_entry("command", **fields)
            if not process.returncode:
                return output
            await asyncio.sleep(5)

    async def publish_update(self):
        path = self.district_directory / "district.update"
        await self.run_command("publish", path, "--node", self.cluster.directories[self.delegate])

    async def admit_guests(self):
        for name in GUESTS:  # The scenario has provisioned each as a founder, with another key.
            await self.kill_node(name, "empty")
        district, directory = self.cluster.district, self.district_directory
        directory.mkdir(mode=0o700)
        (directory / "authority.key").touch(0o600)
        (directory / "authority.key").write_text(
            format_key("authority-private", district.authority.private_key)
        )
        (directory / "roster.bin").write_bytes(district.roster_bytes)
        await self.run_command("district", "delegate", directory, self.delegate, "--guests=8", "--hours=24")
        await self.publish_update()
        delegate_directory = self.cluster.directories[self.delegate]
        for name in GUESTS:
            output_directory = self.directory / f"{name}-update"
            if name == EXPIRING_GUEST:
                await asyncio.to_thread(self.admit_expiring_guest, output_directory)
            else:
                arguments = "--card", self.cards[name], "--node", delegate_directory, "--to", output_directory
                district_id = (
                    (await self.run_command("guest", "add", *arguments)).split("--district ")[1].split()[0]
                )
            shutil.rmtree(provisioned_directory := self.directory / "empty" / name)
            paths = self.directory / f"{name}.key", output_directory / "guests.update", provisioned_directory
            await self.run_command("join", *paths, "--district", district_id)
            certificate = load_node(provisioned_directory).membership.roster.certificates.list_data()[-1]
            self.cluster.runner.recorder.boundary.record_guest(name, self.identities[name], certificate)
            for destination in self.cluster.directories[name], self.directory / "stale" / name:
                copy_node_files(provisioned_directory, destination)
            self.snapshot_names.remove(name)
            self.start_duty(name)

    def admit_expiring_guest(self, output_directory):
        """The command's shortest lifetime, one hour, exceeds the run."""
        with open_delegate(self.cluster.directories[self.delegate]) as delegate:
            applicants = read_applicants(None, [self.cards[EXPIRING_GUEST]])
            lifetime_s = WARMUP_S + self.options.shift_s - self.get_time_s()
            ((certificate, _),) = delegate.add_guests(applicants, lifetime_s, None, output_directory)
        self.clients.write_entry("guest_expiry", EXPIRING_GUEST, expires_at_s=certificate.expiry_s)

    async def revoke_devices(self):
        """The revoked devices keep running and sending."""
        await self.sleep_until(WARMUP_S + 2.3 * self.options.shift_s)
        register = self.cluster.directories[self.delegate] / "members.bin"
        await self.run_command("district", "merge", self.district_directory, register)
        await self.run_command(
            "district", "revoke", self.district_directory, *map(self.get_address, self.revoked_names)
        )
        self.clients.write_entry("revocation_started", names=self.revoked_names)
        await self.publish_update()
        self.clients.write_entry("revocation_published")
        while self.get_time_s() < self.load_end_s + DRAIN_S / 2:
            for name in set(self.revoked_names) - self.off_duty_names:
                is_handheld = self.roles[name] == "handheld"
                recipient = self.random.choice(["command", self.rover]) if is_handheld else self.rover
                fields = (
                    {"is_emergency": self.random.random() < 0.2} if is_handheld else {"is_private": False}
                )
                self.start_task(self.send_message(name, recipient, 120, text="Revoked", **fields))
            await asyncio.sleep(40)

    def set_links(self, name, links):
        self.cluster.scheduler.advance_clock()
        self.cluster.runner.apply_event(SetLinksEvent(0, self.cluster.scheduler.now_s, name, links))

    async def move_carrier(self):
        """It is never in range of a gateway and of `CARRIED_NAMES` at once."""
        while True:
            for neighbors, duration_s in (CARRIED_NAMES, 80), (self.list_names("gateway")[-1:], 110):
                await asyncio.sleep(5)
                self.set_links(CARRIER, [RadioLink(CARRIER, name, *STRONG_LINK) for name in neighbors])
                await asyncio.sleep(duration_s)
                self.set_links(CARRIER, [])

    async def cut_radio(self, name, duration_s):
        modem = self.cluster.runner.medium.modems[name]
        links = [
            RadioLink(a.name, b.name, *a.links[b][:2])
            for other in modem.links
            for a, b in ((modem, other), (other, modem))
            if other.name != CARRIER
        ]
        self.clients.write_entry("fault_started", name, type="radio_outage")
        self.set_links(name, [])
        await asyncio.sleep(duration_s)
        self.set_links(name, links)
        self.clients.write_entry("fault_ended", name, type="radio_outage")

    async def inject_field_faults(self):
        """Fail the handhelds that hold bundles, cut routers' radios, and pause for longer than any lease."""
        random = Random(f"{self.options.seed}/field faults")
        await self.sleep_until(WARMUP_S + 60)
        while self.get_time_s() < self.load_end_s - 60:
            running_names, draw = self.list_running_names(*self.roles.values()), random.random()
            if draw < 0.6:
                name = random.choice([*FORWARDERS, CARRIER, CARRIER, *FORWARDED_NAMES, *CARRIED_NAMES])
                disk = (
                    "keep" if name in self.sos_senders else random.choice(["keep", "keep", "empty", "stale"])
                )
                fault = random.choice(["crash", "crash", "pause"]), random.uniform(1, 25), disk
            else:
                name = random.choice(self.list_names("gateway", "relay", *["coordinator"] * (draw > 0.8)))
                fault = "pause", random.uniform(35, 55)
            if 0.6 <= draw <= 0.8:
                await self.cut_radio(name, random.uniform(20, 60))
            elif name in running_names:
                self.start_task(self.inject_fault(name, *fault))
            await asyncio.sleep(random.uniform(1, 3) * self.options.fault_interval_s)

    async def send_field_load(self, texts):
        """Write to and from the dead zones and the guests. Repeat each request, which must change nothing."""
        random = Random(f"{self.options.seed}/field load")
        await self.sleep_until(WARMUP_S)
        while self.get_time_s() < self.load_end_s:
            name = random.choice([*FORWARDED_NAMES, *CARRIED_NAMES, *GUESTS])
            coordinator = random.choice(self.list_running_names("coordinator") or [self.delegate])
            other, text = self.select_idle_handheld(), random.choice(texts)
            if random.random() < 0.05:
                name, text = (
                    self.rover,
                    " ".join(random.choices(texts, k=200)).encode()[:900].decode(errors="ignore"),
                )
            routes = [(name, "command")] * 3 + [(coordinator, name)] * 2 + [(name, other), (other, name)]
            sender, recipient = random.choice(routes)
            fields = {"is_private": False} if sender == coordinator else {}
            if name not in self.off_duty_names and sender != recipient:
                self.start_task(self.send_repeated_message(sender, recipient, text=text, **fields))
            await asyncio.sleep(random.uniform(10, 30))

    async def send_repeated_message(self, sender, recipient, **fields):
        address = recipient if recipient == "command" else self.get_address(recipient)
        expiry_s = min(900, int(self.load_end_s + DRAIN_S - 100 - self.get_time_s()))
        fields |= {"to": address, "expiry_s": expiry_s, "idempotency_key": self.create_key()}
        for _ in range(2):
            await self.clients.post_request(sender, "/outbox", **fields)
            await asyncio.sleep(30)

    async def send_field_alerts(self):
        shift_s = self.options.shift_s
        senders = [
            (0.9, FORWARDED_NAMES[2]),
            (1.2, CARRIED_NAMES[0]),
            (1.3, OPEN_GUEST),
            (1.6, EXPIRING_GUEST),
        ]
        self.sos_senders.update(name for _, name in senders)
        for shift_count, name in senders:
            await self.sleep_until(WARMUP_S + shift_count * shift_s)
            location = {"lat": round(self.random.uniform(46, 47), 5), "lon": 7.5}
            fields = {"text": f"Injury {name}", "location": location, "idempotency_key": self.create_key()}
            alert = await self.clients.post_request(name, "/sos", **fields)
            if name == OPEN_GUEST and alert:
                self.start_task(self.close_alert(alert["notice_id"]))

    async def close_alert(self, notice_id):
        await self.sleep_until(WARMUP_S + 2.6 * self.options.shift_s)
        await self.clients.post_request(self.delegate, f"/sos/{notice_id}/close")

    def create_record_request(self, random):
        """Return the path and body of a write. Each value is unique, so a view identifies its write."""
        value = self.create_key()
        match random.choice(["team", *["shape", "person", "voice"] * 4, "incident"]):
            case "team":
                name = random.choice(TEAM_NAMES)
                members = self.teams[name] + [self.rover] * (random.random() < 0.5)
                return "/teams", {"name": name, "members": members, "assignment": value}
            case "shape":
                geometry = {"type": "Polygon", "coordinates": [[[7, 46], [7.01, 46], [7.01, 46.01], [7, 46]]]}
                body = {"name": random.choice(SHAPE_NAMES), "geometry": geometry, "should_replace": True}
                return "/shapes", body | {"note": value}
            case "person":
                member = random.choice(self.teams[TEAM_NAMES[0]])
                return "/people", {"members": [member], "name": f"Owner of {member}", "contact": value}
            case "voice":
                return "/voice-log", {"sender": "Air 1", "text": value, "idempotency_key": value}
            case _:
                return "/incidents", {"name": value}

    async def write_record(self, name, path, body):
        """Send the request once, since a repetition after a restart would be another write."""
        self.clients.write_entry("write_started", name, path=path, body=body)
        with suppress(*REQUEST_ERRORS):
            status_code, response = await self.clients.send_request(name, path, body)
            self.clients.write_entry(
                "write_ended", name, path=path, body=body, code=status_code, response=response
            )

    async def write_records(self):
        random = Random(f"{self.options.seed}/records")
        briefing_times_s = [WARMUP_S + share * self.options.shift_s for share in (1.5, 3.2)]
        await self.sleep_until(WARMUP_S)
        while self.get_time_s() < self.load_end_s:
            names = [name for name in self.list_names("coordinator") if name not in self.off_duty_names]
            if names := [name for name in names if name not in self.revoked_names]:
                request = self.create_record_request(random)
                if briefing_times_s and self.get_time_s() > briefing_times_s[0]:
                    request = "/briefing", {"text": self.create_key()}
                    del briefing_times_s[0]
                self.start_task(self.write_record(random.choice(names), *request))
            if random.random() < 0.1:
                location = {"lat": round(random.uniform(46, 47), 5), "lon": 7.5}
                fields = {"kind": "clue", "text": self.create_key(), "location": location, "expiry_s": 200}
                request = self.clients.post_request(
                    self.select_idle_handheld(), "/markers", idempotency_key=fields["text"], **fields
                )
                self.start_task(request)
            await asyncio.sleep(random.uniform(2, 10))

    async def start_cells(self, texts):
        """Bursts make the planner leave contention."""
        for time_s in -180, -90:
            await self.sleep_until(time_s)
            for text in texts[:20]:
                self.start_task(self.send_message(self.select_idle_handheld(), "command", text=text))

    async def record_written_orders(self):
        await self.sleep_until(self.load_end_s + DRAIN_S - 20)
        for name in self.list_running_names("handheld", "coordinator"):
            with suppress(*REQUEST_ERRORS):
                rows = (await self.clients.get_object(name, "/inbox?limit=200&is_written_order=1"))[
                    "messages"
                ]
                self.clients.write_entry(
                    "written_order", name, message_ids=[row["message_id"] for row in rows]
                )

    async def send_load(self, texts):
        coroutines = [self.admit_guests(), self.revoke_devices(), self.move_carrier(), self.write_records()]
        coroutines += self.send_field_load(texts), self.send_field_alerts(), self.record_written_orders()
        if self.options.fault_interval_s:
            coroutines.append(self.inject_field_faults())
        if self.options.frequencies > 1:
            coroutines.append(self.start_cells(texts))
        for coroutine in coroutines:
            self.start_task(coroutine)
        await super().send_load(texts)


if __name__ == "__main__":
    main(FieldWorkload, __doc__)
