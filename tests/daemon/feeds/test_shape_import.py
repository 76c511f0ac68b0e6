"""The files were written for these tests, with the elements that CalTopo and Google Earth use."""

import json
import math
from io import BytesIO
from pathlib import Path
from zipfile import ZIP_DEFLATED, ZipFile

import pytest
import shapely

from ridgemesh.core.errors import InputError
from ridgemesh.daemon.feeds.shape_export import SHAPE_FORMATTERS
from ridgemesh.daemon.feeds.shape_import import parse_shape_file
from ridgemesh.incident.search.geometry import encode_geometry, parse_geometry

DIRECTORY = Path(__file__).with_name("shape_files")
KML = (DIRECTORY / "earth.kml").read_bytes()
SQUARE = [[7.83, 46.555], [7.836, 46.555], [7.836, 46.559], [7.83, 46.559], [7.83, 46.555]]
HOLE = [[7.832, 46.556], [7.832, 46.557], [7.833, 46.557], [7.832, 46.556]]
EXPECTED = {
    "AA 101": ("segment", shapely.Polygon(SQUARE)),
    'Süd <trail> & "gully"': (
        "segment",
        shapely.LineString([(7.837, 46.555), (7.84, 46.557), (7.842, 46.561)]),
    ),
    "LKP": ("last_seen", shapely.Point(7.8352, 46.5583)),
}


def create_archive(data, other_files=()):
    with ZipFile(output := BytesIO(), "w", ZIP_DEFLATED) as archive:
        for name, content in *other_files, ("doc.kml", data):
            archive.writestr(name, content)
    return output.getvalue()


def encode_kml_line(coordinates, fields="<name>Line</name>"):
    line = f"<LineString><coordinates>{coordinates}</coordinates></LineString>"
    return f"<kml><Placemark>{fields}{line}</Placemark></kml>".encode()


def encode_features(*pairs):
    features = [{"properties": {"name": name}, "geometry": geometry} for name, geometry in pairs]
    return json.dumps({"features": features}).encode()


def create_figure(shape):
    return shapely.geometry.shape(shape.geometry.format_geojson())


def summarize_shapes(shapes):
    return {shape.name: (shape.kind, create_figure(shape).normalize()) for shape in shapes}


@pytest.mark.parametrize(
    "data",
    [
        *(path.read_bytes() for path in sorted(DIRECTORY.iterdir())),
        create_archive(KML),
        b"\xef\xbb\xbf" + (DIRECTORY / "caltopo.json").read_bytes(),
        KML.decode().replace("UTF-8", "UTF-16").encode("utf-16"),
        (DIRECTORY / "caltopo.gpx").read_text("utf-8").replace("UTF-8", "ISO-8859-1").encode("latin-1"),
    ],
    ids=range(7),
)
def test_each_format_gives_the_same_shapes_without_the_recorded_track(data):
    shapes, skipped_track_count = parse_shape_file(data)
    assert {shape.name: shape.kind for shape in shapes} == {
        name: kind for name, (kind, _) in EXPECTED.items()
    }
    for name, (_, figure) in summarize_shapes(shapes).items():
        assert figure.equals_exact(EXPECTED[name][1].normalize(), 4.3e-5)
    assert skipped_track_count == 1


@pytest.mark.parametrize("format_name", SHAPE_FORMATTERS)
def test_export_is_read_again_with_holes_parts_kinds_and_names(format_name):
    other = [[lon + 0.01, lat] for lon, lat in SQUARE]
    areas = encode_features(
        ("=Cliff hazard", {"type": "MultiPolygon", "coordinates": [[SQUARE, HOLE], [other]]})
    )
    shapes = [shape._replace(team="<b>&") for data in (KML, areas) for shape in parse_shape_file(data).shapes]
    exported = SHAPE_FORMATTERS[format_name](shapes)
    assert summarize_shapes(parse_shape_file(exported.encode()).shapes) == summarize_shapes(shapes)
    assert shapes[-1].kind == "hazard" and ("<b>" in exported) == (format_name == "geojson")


@pytest.mark.parametrize(("ripple_m", "expected_error_m"), [(1, 10), (8, 20)])
def test_dense_outline_is_simplified_within_its_stated_error(ripple_m, expected_error_m):
    angles = [math.tau * index / 4000 for index in range(4000)]
    ring = [(r * math.cos(a), r * math.sin(a)) for a in angles for r in [2000 + ripple_m * math.sin(400 * a)]]
    scale = 111_319.5, 110_574.3  # Meters per degree at the equator.
    geometry = {"type": "Polygon", "coordinates": [[(x / scale[0], y / scale[1]) for x, y in ring]]}
    (shape,) = parse_shape_file(encode_features(("Basin", geometry))).shapes
    assert parse_geometry(encode_geometry(shape.geometry)) == shape.geometry
    outline = shapely.transform(create_figure(shape), lambda points: points * scale).exterior
    assert shapely.hausdorff_distance(outline, shapely.LinearRing(ring)) <= shape.geometry.error_m
    assert shape.geometry.error_m == expected_error_m and len(outline.coords) <= 250


def test_equal_and_missing_names_become_distinct_and_a_crossed_outline_keeps_both_halves():
    crossed = {"type": "Polygon", "coordinates": [[SQUARE[index] for index in (0, 1, 3, 2, 0)]]}
    shapes = parse_shape_file(encode_features(*((name, crossed) for name in ("A", "a", None, 7)))).shapes
    assert [shape.name[:7] for shape in shapes] == ["A", "a (2)", "Unnamed", "7"]
    assert len(shapes[0].geometry.parts) == 2


@pytest.mark.parametrize(
    ("data", "expected_error"),
    [
        (b"", "not valid GeoJSON, GPX, KML or KMZ: it is empty"),
        (KML[:400], "line"),
        (b"<html/>", "<html>"),
        (b"[" * 100_000, "not valid"),
        (b'<!DOCTYPE kml [<!ENTITY a "b">]><kml>&a;</kml>', "Entities"),
        (create_archive(bytes(17 * 2**20)), "exceeds"),
        (encode_features(), "has 0 shapes"),
        (encode_features(("UTM", {"type": "Point", "coordinates": [410719, 5156742]})), "'UTM'.*WGS 84"),
        (encode_features(("NaN", {"type": "Point", "coordinates": [math.nan, 4]})), "WGS 84"),
        (encode_features(("Short", {"type": "Polygon", "coordinates": [SQUARE[:2]]})), "'Short'.*not valid"),
        (
            encode_features(("Far", {"type": "LineString", "coordinates": [[179.9, 0], [-179.9, 0]]})),
            "5 degrees",
        ),
        (encode_features(*[("A", {"type": "Point", "coordinates": [7, 46]})] * 501), "501 shapes"),
        (encode_kml_line("7,83,46,55,0 7,84,46,56,0"), "'7,83,46,55,0'.*decimal points"),
        (encode_kml_line("7.83 46.55 7.84 46.56"), "'7.83' is not LONGITUDE,LATITUDE"),
        (encode_kml_line(""), "'Line': it has no coordinates"),
        (create_archive(bytes(9 * 2**20), [("layer.kml", b" " * 9 * 2**20 + KML)]), "exceeds"),
        (json.dumps({"features": [{"attributes": {}, "geometry": {"rings": [SQUARE]}}]}).encode(), "Esri"),
    ],
    ids=range(17),
)
def test_invalid_file_gets_an_error_that_names_the_cause(data, expected_error):
    with pytest.raises(InputError, match=expected_error):
        parse_shape_file(data)


@pytest.mark.parametrize("format_name", SHAPE_FORMATTERS)
def test_description_is_a_note_that_survives_an_export(format_name):
    properties = {"title": "A", "description": "Grid search.\nSpacing <15 m & slow " + "x" * 200}
    document = {"properties": properties, "geometry": {"type": "Polygon", "coordinates": [SQUARE]}}
    (shape,) = parse_shape_file(json.dumps(document).encode()).shapes
    assert shape.note == "Grid search. Spacing <15 m & slow ".ljust(199, "x") + "…"
    exported = SHAPE_FORMATTERS[format_name]([shape._replace(team="Alpha")])
    assert parse_shape_file(exported.encode()).shapes[0].note == shape.note


def test_archive_gives_the_shapes_of_every_kml_file():
    files = ("__MACOSX/._doc.kml", b"\0\5\26\7"), ("files/layer.KML", encode_kml_line("7.8,46.5 7.9,46.5"))
    assert {shape.name for shape in parse_shape_file(create_archive(KML, files)).shapes} == {
        "Line",
        *EXPECTED,
    }


@pytest.mark.parametrize(
    ("fields", "expected_name"),
    [
        (
            '<ExtendedData><SchemaData><SimpleData name="NAME">B 2</SimpleData></SchemaData></ExtendedData>',
            "B 2",
        ),
        ("<name>Such\u00adgebiet 🐕\u200d🦺</name>", "Suchgebiet 🐕\u200d🦺"),
    ],
    ids=["attribute", "invisible_characters"],
)
def test_shape_has_the_name_that_its_author_saw(fields, expected_name):
    assert parse_shape_file(encode_kml_line("7.8,46.5 7.9,46.5", fields)).shapes[0].name == expected_name


@pytest.mark.parametrize("width_m", [30, 30.0, "30"], ids=repr)
def test_attributes_may_have_another_type_or_letter_case(width_m):
    geometry = {"type": "LineString", "coordinates": SQUARE[:2]}
    feature = {"properties": {"KIND": "Reference", "width_m": width_m}, "geometry": geometry}
    (shape,) = parse_shape_file(json.dumps(feature).encode()).shapes
    assert (shape.kind, shape.width_m) == ("reference", 30)
