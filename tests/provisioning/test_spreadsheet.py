import io
import zipfile
from datetime import date

import pytest
from openpyxl import Workbook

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
        TEXT.replace("handheld", "Searchers").replace("relay", "Repeater"),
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


def test_one_error_lists_every_faulty_line(tmp_path):
    with pytest.raises(InputError) as error:
        read_content(tmp_path, TEXT + 'a,medic\nb,relay\n007,relay\n"c,relay\n')
    assert [line.split(":")[0] for line in str(error.value).splitlines()[1:]] == [
        f"  line {n}" for n in (4, 6, 7)
    ]


def create_workbook(**sheets):
    workbook, file = Workbook(), io.BytesIO()
    for title, rows in sheets.items():
        sheet = workbook.create_sheet(title)
        sheet.sheet_state = "hidden" if title == "old" else "visible"
        for row in rows:
            sheet.append(row)
        sheet["B5"].number_format = "000"
    workbook.save(file)
    return file.getvalue()


SHEET_ROWS = [
    ["Roster"],
    [],
    ["Joined", "Call sign", "Role", "Team"],
    [date(2026, 1, 2), "Müller 1", "Searcher", "Équipe A", None, "a note"],
    [None, 7.0, "Repeater"],
]


def test_workbook_gives_the_same_rows(tmp_path):
    content = create_workbook(notes=[["Read me"]], old=SHEET_ROWS[:4], roster=SHEET_ROWS)
    assert read_content(tmp_path, content) == EXPECTED_ROWS


@pytest.mark.parametrize(
    ("sheets", "expected_message"),
    [
        ({"day": SHEET_ROWS, "night": SHEET_ROWS}, "'day', 'night' each have the table"),
        ({"day": [*SHEET_ROWS, [None, date(2026, 1, 2), "relay"]]}, "line 6: callsign is the date or error"),
        ({"day": [*SHEET_ROWS, [None, "a", "relay", "#REF!"]]}, "line 6: team is the date or error #REF!"),
        ({"day": SHEET_ROWS[:1]}, "no row names the columns"),
    ],
)
def test_workbook_error_names_its_cause(tmp_path, sheets, expected_message):
    with pytest.raises(InputError, match=expected_message):
        read_content(tmp_path, create_workbook(**sheets))


def test_workbook_that_expands_too_far_is_refused(tmp_path):
    file = io.BytesIO()
    with zipfile.ZipFile(file, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as archive:
        archive.writestr("xl/sharedStrings.xml", bytes(65 * 2**20))
    with pytest.raises(InputError, match="expands to"):
        read_content(tmp_path, file.getvalue())
