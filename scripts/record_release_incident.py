"""Record a district in the middle of an incident, with what each node's API showed, for tests/upgrade.

Usage: record_release_incident.py COMMIT OUTPUT.tar.xz
It runs the source of COMMIT as real processes on loopback. Record each release before its formats change.
"""

import json
import sys
import tarfile
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from record_release_directories import remove_owner

sys.path.append(str(Path(__file__).parents[1] / "tests"))
from support.process_district import ProcessDistrict, extract_release
from support.processes import wait_until

HANDHELDS = "alpha1", "alpha2", "bravo1"
COORDINATORS = "day", "night"
LOCATION = {"lat": 46.1, "lon": 7.1}
TIMEOUT_S = 400


def run_incident(district: ProcessDistrict) -> None:
    def wait_for_delivery() -> None:
        for name in (*COORDINATORS, *HANDHELDS) * 2:
            wait_until(
                lambda name=name: not district.get(name, "/undelivered/pending")["messages"], TIMEOUT_S
            )
        district.wait_for_equal_logs(*COORDINATORS)

    def send_sos(name: str, text: str) -> str:
        alert = district.post(name, "/sos", text=text, location=LOCATION)
        wait_for_delivery()
        return f"/sos/{alert['notice_id']}"

    district.start_nodes("north", *COORDINATORS, *HANDHELDS)
    for name in HANDHELDS:
        message = district.post(name, "/outbox", to="command", text=f"{name} checks in")
        district.wait_for_status(name, message, "delivered", TIMEOUT_S)
    exercise = district.post("night", "/incidents", name="Exercise")
    district.post("night", f"/incidents/{exercise['incident_id']}/close")
    district.post("day", "/incidents", name="Missing hiker")
    callout = district.post("day", "/groups", text="Meet at the hut", is_to_everyone=True, is_callout=True)
    district.post("day", "/teams", name="Temporary", members=["bravo1"], assignment="Trailhead")
    district.post("day", "/teams", name="Hasty", members=["alpha1", "alpha2"], assignment="Segment 3")
    wait_for_delivery()
    answer_path = f"/received-groups/{callout['notice_id']}/answer"
    district.post("alpha1", answer_path, is_coming=True, arrival_delay_s=1200)
    district.post("alpha2", answer_path, is_coming=False)
    district.post("night", "/teams/disband", name="Temporary")
    district.post("night", "/teams", name="Hasty", assignment="Segment 4")
    district.post("alpha1", "/markers", kind="clue", text="Red glove", location=LOCATION)
    district.post("bravo1", "/markers", kind="hazard", text="Removed", location=LOCATION)
    wait_for_delivery()
    (marker,) = district.get("bravo1", "/markers")["markers"]
    district.post("bravo1", f"/markers/{marker['marker_id']}/remove")
    district.post("alpha2", send_sos("alpha2", "Cancelled") + "/cancel")
    district.post("day", send_sos("bravo1", "Closed") + "/close")
    district.post("night", send_sos("alpha1", "Acknowledged") + "/acknowledge")
    wait_for_delivery()

    district.kill_nodes("north")
    district.post("day", "/teams", name="Bravo", assignment="Pending assignment")
    district.post("alpha2", "/markers", kind="waypoint", text="Pending marker", location=LOCATION)
    district.wait_for_equal_logs(*COORDINATORS)


def read_views(district: ProcessDistrict, name: str) -> dict[str, object]:
    paths = ["/inbox", "/outbox", "/sos", "/teams", "/markers?since_s=0", "/received-groups"]
    if name in COORDINATORS:
        incidents = district.get(name, "/incidents")["incidents"]
        paths += ["/groups", "/incidents", *(f"/incidents/{i['incident_id']}/timeline" for i in incidents)]
    return {path: district.get(name, path) for path in paths}


def main(commit: str, output_path: str) -> None:
    with tempfile.TemporaryDirectory() as name, ExitStack() as resources:
        environment = extract_release(commit, Path(name, "release"))
        district = ProcessDistrict(Path(name), resources, environment=environment)
        run_incident(district)
        views = {name: read_views(district, name) for name in (*COORDINATORS, *HANDHELDS)}
        district.kill_nodes(*views)
        (district.directory / "views.json").write_text(json.dumps(views, indent=1))
        (district.directory / "recorded_at_s").write_text(f"{time.time()}\n")
        with tarfile.open(output_path, "w:xz") as archive:
            archive.add(district.directory, "district", filter=remove_owner)


if __name__ == "__main__":
    main(*sys.argv[1:])
