"""The radio medium with hosts that record what their modems deliver."""

from random import Random

from ridgemesh.core.ports import RadioParameters
from ridgemesh.testbed.sim.medium import Medium, RadioLink
from ridgemesh.testbed.sim.modems import describe_modem, get_modem_class
from ridgemesh.testbed.sim.scheduler import VirtualScheduler

FRAME = bytes(105)  # One second of airtime.
OTHER_FRAME = b"x" * 105


class RecordingHost:
    def __init__(self, scheduler):
        self.scheduler = scheduler
        self.frames, self.margins_db, self.arrival_times_s, self.ready_times_s = [], [], [], []

    def receive_frame(self, frame, margin_db):
        self.frames.append(frame)
        self.margins_db.append(margin_db)
        self.arrival_times_s.append(self.scheduler.now_s)

    def handle_ready(self):
        self.ready_times_s.append(self.scheduler.now_s)


class Channel:
    """Modems that transmit as soon as the channel is clear. The one named h is a handheld's."""

    def __init__(self, *links, names="abc", is_plain_tnc=False, fading=None, modem=None, **parameters):
        self.scheduler = VirtualScheduler()
        self.start_times_s = {name: [] for name in names}
        self.medium = Medium(
            describe_modem(modem, RadioParameters(**parameters)),
            names,
            [RadioLink(*link) for link in links],
            self.scheduler,
            Random(1),
            modem_class=get_modem_class(modem),
            is_plain_tnc=is_plain_tnc,
            fading=fading,
            handheld_names=["h"],
            record_transmission=lambda name, _: self.start_times_s[name].append(self.scheduler.now_s),
        )
        self.modems = self.medium.modems
        self.hosts = {name: RecordingHost(self.scheduler) for name in names}
        for name, modem in self.modems.items():
            modem.power_on(self.hosts[name])
            modem.configure_access(255, 0.1, False)

    def transmit_frames(self, *submissions):
        for time_s, name, frame in submissions:
            self.scheduler.call_at(time_s, self.modems[name].transmit_frame, frame)
        self.scheduler.run_until(1e6)
