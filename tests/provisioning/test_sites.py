from ridgemesh.provisioning.sites import read_sites


def test_coordinates_in_scientific_notation_are_read(tmp_path):
    path = tmp_path / "sites.csv"
    path.write_text("name;lat;lon\nNorth;4,65512E+01;-7.9821E+00\n")
    (site,) = read_sites(path)
    assert (site.lat, site.lon) == (46.5512, -7.9821)
