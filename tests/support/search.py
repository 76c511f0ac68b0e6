"""A simulated district with teams of six, and shapes and photos for it."""

import math
from io import BytesIO
from random import Random
from unittest.mock import patch

from PIL import Image, ImageFilter
from support.simulation import call_node, create_simulation

from ridgemesh.crypto.roster import create_member
from ridgemesh.incident.search import shapes
from ridgemesh.incident.search.field_maps import FieldMaps
from ridgemesh.incident.search.geometry import Dimension, Geometry, snap_vertex


def create_team_member(short_address, public_key, role, call_sign):
    index = call_sign.removeprefix("handheld")
    return create_member(
        short_address, public_key, role, call_sign, f"Team {int(index) // 6}" if index.isdecimal() else ""
    )


def create_search(seed=1, **options):
    with patch("ridgemesh.testbed.scenario.district.create_member", create_team_member):
        simulation = create_simulation(
            seed, **{"coordinator_count": 2, "backbone": {"announces_per_s": 0}} | options
        )
    simulation.runner.recorder.allow_unscripted_messages()
    return simulation


def get_context(node):
    return node.node.messenger.context


def call_messenger(node, function, *arguments):
    return call_node(node, function, node.node.messenger, *arguments)


def create_segment(name, random, kind=shapes.ShapeKind.SEGMENT, lat=46.5, lon=7.8):
    """Return an area of 30 vertices, about 1 km across."""
    polar = ((math.tau * index / 30, random.uniform(0.003, 0.006)) for index in range(30))
    ring = [snap_vertex((lon + 1.45 * r * math.cos(a), lat + r * math.sin(a)), 2) for a, r in polar]
    return shapes.Shape(name, kind, Geometry(Dimension.AREA, 5, [[ring]]))


def assign_shape(messenger, name, team, now_s):
    shapes.change_shape(messenger.context, shapes.resolve_shape(messenger.store, name), team, None, None)
    FieldMaps(messenger.context).send_updates(messenger, now_s)


def create_photo(size=(1200, 900)):
    """Return a detailed JPEG that was taken sideways, with a position and a comment in its metadata."""
    image = (
        Image.frombytes("RGB", (60, 45), Random(1).randbytes(8100)).resize(size).filter(ImageFilter.SMOOTH)
    )
    exif = Image.Exif()
    exif[0x0112], exif[0x010E], exif[0x8825] = 6, "secret note", {1: "N", 2: (46.0, 33.0, 30.0)}
    image.save(output := BytesIO(), "JPEG", exif=exif, comment="secret note")
    return output.getvalue()
