# Six small errors in the console

**Found by** the tester of the console, a model, in Chromium. The tests are in `tests/console/test_concurrent_use.py` and run real processes, except the one for UTM.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A dismissed "No other coordinator answers" did not return at the next outage. | The dismissal lasted as long as the process. | Catching up ends it. | `test_dismissed_outage_warning_returns_at_the_next_outage` |
| A phone left its owner out of its team. | The API lists only the other members. | `GET /teams` names the node's own team. | `test_phone_lists_its_owner_in_its_team` |
| UTM was shown 1 m off its input. | The input was read as a square's corner, and the display truncates. | It is read as the center. | `test_utm_point_stays_in_its_square_meter` in `tests/incident/test_coordinates.py` |
| An open call-out form kept old teams. | Its list was built once. | Each refresh updates it. | `test_open_callout_form_lists_a_new_team` |
| A download with a search typed was filtered, under the full record's name. | The name ignored the search. | The name states it. | `test_filtered_download_names_its_search` |

A position is stored in steps of 1.1 m, so about one UTM input in ten still shows the neighboring meter.

The sixth report, a reply between coordinators that lands in another conversation, was not reproduced. Shared texts in both directions and their replies stayed in their conversations at two coordinators.
