"""The stream log on real processes, with a gateway's store in a file."""

import pytest
from support.process_district import ProcessDistrict
from support.processes import wait_until


@pytest.mark.slow
def test_next_shift_gets_everything_from_a_killed_gateway_after_the_first_one_is_erased(tmp_path, resources):
    district = ProcessDistrict(tmp_path, resources)
    district.start_nodes("north", "alpha1", "day")
    district.send_text("alpha1", "command", "Glove found")
    order = district.post("day", "/outbox", to="bravo1", text="Return")
    district.kill_nodes("day", "north", "alpha1")
    district.erase_disk("day")
    district.start_nodes("north", "night")
    wait_until(lambda: district.list_texts("night") == ["Glove found"])
    assert district.wait_for_status("night", order, "pending")["sent_by"] == "day"
