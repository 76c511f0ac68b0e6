import pytest

from ridgemesh.core.errors import InputError
from ridgemesh.provisioning.sites import read_sites


def test_coordinates_in_scientific_notation_are_read(tmp_path):
    path = tmp_path / "sites.csv"
    path.write_text("name;lat;lon\nNorth;4,65512E+01;-7.9821E+00\n")
    (site,) = read_sites(path)
    assert (site.lat, site.lon) == (46.5512, -7.9821)


def read_antenna_height_m(directory, heading):
    path = directory / "sites.csv"
    path.write_text(
        f"Mast heights of the district\nname,lat,lon,antenna type,{heading}\nHut,46.5,7.5,Yagi,2\n"
    )
    return read_sites(path)[0].antenna_height_m


@pytest.mark.parametrize(
    ("heading", "expected_m"),
    [
        ("Antenna height in meters", 2),
        ("Antenna height (m AGL)", 2),
        ("Antenna height above ground (m)", 2),
        ("Ant. height", 2),
        ("Mast height in feet", 0.6096),
    ],
)
def test_heading_of_the_antenna_height_can_have_more_words(tmp_path, heading, expected_m):
    assert read_antenna_height_m(tmp_path, heading) == expected_m


@pytest.mark.parametrize("heading", ["Antenna height (m ASL)", "Height of the mast in yards"])
def test_antenna_height_under_an_unknown_heading_is_refused(tmp_path, heading):
    with pytest.raises(InputError, match=r"line 3: .*heading"):
        read_antenna_height_m(tmp_path, heading)


def test_other_antenna_columns_are_ignored_beside_a_known_height(tmp_path):
    path = tmp_path / "sites.csv"
    header = "name,lat,lon,Ant.,Mast (m),Antenna height ASL,Old mast height"
    path.write_text(f"{header}\nHut,46.5,7.5,Yagi,2,1802,4\n")
    assert read_sites(path)[0].antenna_height_m == 2
