"""Small districts in scheduled cells."""

from support.radio_mesh import RadioMesh

from ridgemesh.core.ports import RadioParameters
from ridgemesh.radio.access.cells.plan import Appointment, RelayPlan
from ridgemesh.radio.wire.frame import parse_frame

PERIOD_S = 10.0
NOTICE_S = 60


def create_plans(mesh, parents, frequencies, effective_s, version=1, period_s=PERIOD_S):
    """Return a plan for each relay of `frequencies`. `parents` maps each one but the roots to its parent."""
    appointments = {
        name: Appointment(mesh[name].short_address, 2.5 * index % period_s, 0.5 * period_s)
        for index, name in enumerate(parents)
    }
    return {
        name: RelayPlan(
            version,
            effective_s,
            frequency,
            period_s,
            parent=mesh[parents[name]].short_address if name in parents else 0,
            parent_frequency=frequencies.get(parents.get(name), 0),
            appointment=appointments.get(name),
            children=tuple(appointments[child] for child, parent in parents.items() if parent == name),
        )
        for name, frequency in frequencies.items()
    }


def get_mesh_time_s(mesh):
    return max(host.radio.clock.get_mesh_time_s(host.get_time_s()) for host in mesh.hosts.values())


def install_plans(mesh, plans):
    for name, plan in plans.items():
        mesh[name].radio.install_plan(plan, mesh[name].get_time_s())
        mesh[name].schedule_timer()


def create_cell_mesh(chains, parents, frequencies, parameters=None, **options):
    """Return a mesh that has joined in contention, and has then run in cells for two minutes."""
    mesh = RadioMesh(chains, parameters=parameters or RadioParameters(frequency_count=8), **options)
    mesh.advance_time(150)
    mesh.plans = create_plans(mesh, parents, frequencies, get_mesh_time_s(mesh) + NOTICE_S)
    install_plans(mesh, mesh.plans)
    mesh.advance_time(NOTICE_S + 120)
    return mesh


def get_cell_status(host):
    return host.radio.get_status(host.get_time_s())["cell"]


def list_sent_frames(mesh, name, header_type, start_index=0):
    frames = (parse_frame(data) for sender, data in mesh.frames[start_index:] if sender == name)
    return [frame for frame in frames if isinstance(frame.header, header_type)]


def drop_frames(host, is_dropped):
    """Make `host` miss each frame for which `is_dropped(frame)`."""
    receive_frame = host.radio.receive_frame
    host.radio.receive_frame = lambda data, *rest: is_dropped(parse_frame(data)) or receive_frame(data, *rest)
