import pytest

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import Role
from ridgemesh.provisioning.spreadsheet import read_spreadsheet

TEXT = "call sign,role,team\nMüller 1,handheld,Équipe A\n007,relay,\n"
EXPECTED_ROWS = [("Müller 1", Role.HANDHELD, "Équipe A"), ("007", Role.RELAY, "")]


def read_content(tmp_path, content):
    path = tmp_path / "roster.csv"
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    return read_spreadsheet(path)


@pytest.mark.parametrize(
    "content",
    [
        *(TEXT.encode(encoding) for encoding in ("utf-8", "utf-8-sig", "utf-16", "cp1252")),
        *(TEXT.replace(",", delimiter) for delimiter in (";", "\t", "|", " , ")),
        *(TEXT.replace("\n", ending) for ending in ("\r\n", "\r", "\n\n,,\n", ",,\n")),
        "sep=;\nRoster, by role\n\n" + TEXT.replace(",", ";"),
        'Team Name,Notes,"Call-Sign",ROLE\n"Équipe A","a,\n""b""",Mu\u0308ller\u00a01,Hand-held\n,,007,Relay',
        TEXT.replace("relay,", "relay") + "call sign,role,team\n",
    ],
)
def test_variant_gives_the_same_rows(tmp_path, content):
    assert read_content(tmp_path, content) == EXPECTED_ROWS


@pytest.mark.parametrize(
    ("content", "expected_message"),
    [
        ("", "no row names the columns"),
        ("call sign,role\n", "no member is listed"),
        (b"PK\x03\x04abc", "CSV UTF-8"),
        (TEXT.replace("team", "Role"), "line 1: column 'role' appears 2 times"),
        (TEXT.replace("relay", "medic"), "line 3: role of '007' is 'medic'"),
        (TEXT + "MÜLLER-1,relay\n", "line 4: .* repeats that of line 2"),
        (TEXT + ",relay\n", "line 4: call sign '' has no letter"),
        (TEXT + "ü" * 25 + ",relay\n", "line 4: .* exceeds 48 bytes"),
        (TEXT + "a,relay,Dogs, North\n", "line 4: row has 4 cells"),
        (TEXT.replace("Équipe", '"Équipe'), "line 2: invalid quoting"),
        pytest.param(TEXT + "".join(f"r{i},relay\n" for i in range(7999)), "limited to 8000", id="too many"),
    ],
)
def test_error_names_its_cause(tmp_path, content, expected_message):
    with pytest.raises(InputError, match=expected_message):
        read_content(tmp_path, content)


@pytest.mark.parametrize(("encoding", "note"), [("utf-8", "✓"), ("cp1252", "° ° ° • • ™ €")])
def test_symbols_in_another_column_do_not_change_the_decoding(tmp_path, encoding, note):
    text = f"call sign,role,note\nÅsa,relay,{note}\nSaddle,relay,{note}\n"
    assert [row.call_sign for row in read_content(tmp_path, text.encode(encoding))] == ["Åsa", "Saddle"]
