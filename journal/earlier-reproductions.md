# The reproductions of earlier bugs, after the redesign

179 scripts reproduce bugs of f8f1a7b and d6b62f8c on real processes, through the command line and the API. They are not in the repository, because each bug has its own test.
They had not run since command, certificates, cells and custody were redesigned. At 09668550, one run of each, **167 passed unchanged**, 7 reported their bug, and 5 did not reach their set-up.

## The twelve others

An adapted script that still passes with the bug proves nothing, so the last column has its result on a commit with the bug.

| Script | Cause | Replacement, which passes | With the bug |
| --- | --- | --- | --- |
| `suspend_stops_expiry` | The default expiry is now two days. | It states an hour. | Fails at f8f1a7b |
| `second_acknowledgement_is_proven_but_discarded` | The next shift reads the first acknowledgement from the gateway, and sends none. | It acknowledges while its uplink is down. | Fails at f8f1a7b |
| `team_change_is_proven_but_discarded` | The next shift writes before it has read the gateway, and then merges its peer's addition. `outdated` is correct, because the handheld lacks that member. | One copy waits for the catch-up, and keeps the assertions. Another compares with the merged team, and repeats the change. | The second fails at d6b62f8c |
| `sos_backdates_track` | Fixes wait in the track log, not in the outbox. | It waits 100 s, and checks the first three fixes at command. | Fails at f8f1a7b |
| `offline_track_is_lost` | The same | Four fixes must reach command after 12 hours. The original checked only their expiry. | Fails at d6b62f8c |
| `merge_sends_order_to_wrong_member` | A merge reads `members.bin`, and no longer renumbers the member. | It follows the printed steps. | Not run |
| `merge_leaves_wrong_team_and_no_alert` | A merge abandons nobody, so `abandoned_roster` is gone. | The coordinator of the other history must follow the merge, and receive a message for `command`. | Not run |
| `restore_is_no_way_back_after_upgrade` | The script was wrong: it restored over the upgraded directory. | It moves the directories aside, as the guide says. So does `tests/upgrade/test_downgrade.py`. | Not run |
| `nested_fields_crash` | The test environment had no pip. | None; it passes unchanged with pip. | Not run |
| `broadcast_repetition_reverses_orders` | The first order now reaches a handheld when it attaches, before the countermand. | `test_repeated_broadcast_stays_older_than_its_countermand` forces that order, **but is simulated**. | See [its entry](bugs/5-15-late-message-labelled-prompt.md) |
| `expired_closure_does_not_reopen_sos` | A reopening is now a write of the monitor, which polls every 3 s. The script read the state at once. | **Weaker:** it waits up to 5 s. The SOS reopened after 2 s. | Fails at f8f1a7b |
| `later_assignment_ignored_with_slow_clock` | Of two concurrent changes, that of a clock 5 minutes slow still loses. Both coordinators show the conflict. | **Weaker:** it requires the conflict, and that a repetition wins. The original expectation is the strict expected failure `later_concurrent_change_from_a_slow_clock`. | Has no conflict to read at f8f1a7b |

The last has no fix within the design. That coordinator has heard neither a peer nor a gateway, so its wall clock is the only evidence of the order.

At 7bd381a7, after the last planned change to cells, the 168 unchanged scripts and the 11 adapted copies all passed, in one run each on a loaded machine.

## Further triggers

24 runs used the scripts' options, such as a restart, a stock hub or another damaged page, and 21 passed.

- The countermand of a second coordinator does not reach its set-up, like the broadcast above.
- With a misspelled `position.report_to`, the script waits for a report, and the node sends none. An adapted copy confirms that `command` gets nothing, and that the status names the error.
- **One found a wrong answer.** With a clock that is a day slow and only 2D fixes, an SOS's position has the slow clock's time, and so has a report that it overtakes. With 3D fixes, all times are exact.
  d6b62f8c trusted the time of any fix, and passed. That trust was removed on purpose, because a receiver's first 2D fix can have a wrong time. Such a time now dates an SOS, as it does the reports, until a trusted one arrives. It still expires no message.

## Files as users save them

About 300 generated variants of a roster (.csv and .xlsx), a site list, `config.toml`, a scenario and the three shape formats gave one wrong result: a space replaced the joiner of an emoji in a shape's name.
33 shape files that were written to imitate other programs found these, which are fixed:

| File | Result before |
| --- | --- |
| A KMZ with several KML files | Only the first was read, silently. With macOS's metadata first, it was refused as invalid JSON. |
| KML with decimal commas | `7,83,46,55,0` became a vertex at 83 degrees north. |
| KML from a GIS, with the name as an attribute | "Unnamed ef02" |
| A `kind` with a capital, or a `width_m` of 30.0 | The default, silently |
| Empty or space-separated KML coordinates, or Esri JSON | An error that named another cause |

A shape that mixes an area and a line still keeps only the area.

## The lowest dependency versions

An installation resolves to the newest versions, so nothing had run the lower bounds in `pyproject.toml`. `uv pip install --resolution lowest-direct` showed four wrong ones:

| Version | Failure | Bound now |
| --- | --- | --- |
| microdot 2.5.0 | No node started: `start_server` lacks `start_serving`. | 2.6 |
| shapely 2.0.0 | The test of a simplified outline measured an error of 4 km. 2.0.1 to 2.0.6 were not tried. | 2.0.7 |
| defusedxml 0.7.0 | Truncated XML raised an exception of another class, which nothing caught. | 0.7.1 |
| click 8.1.0 | Only tests failed, because its runner mixes the two output streams. | 8.2 |

With those bounds, the demo ran, and so did the quick tests of the daemon, the command line, provisioning, cryptography, the backbone, nodes and upgrades. One of them expects another error text than msgpack 1.0.0 gives.
