# A two-day search from the guide

A model that had not read the search tools' source ran a search from the README and the guide, at 1be90428. It used real processes on loopback, and Chromium at 1366 x 768 and 360 x 700 px.
No person, phone or radio took part. The district had four handhelds, three with a scripted gpsd and one with the browser's position, a relay, a gateway and two coordinators.

| Part | What happened |
| --- | --- |
| Day 1 | A roster with a title row and semicolons; a call-out; sign-ins; a GeoJSON file with CalTopo's elements; a briefing with a photo; clues; a roll call; an SOS; a team of the day |
| Shift change | One handheld was killed. The day coordinator stopped, a searcher reported clues to nobody, and the night coordinator started for the first time. |
| Day 2 | All nodes but the relay restarted. Radios changed hands, a KMZ file with Google Earth's elements replaced a segment, and all forms were printed for both periods. |

The two days took ten minutes. `libfaketime` moved every wall clock by 4 hours at the shift change, and to 26 hours for day 2. The shape files were written for the trial; neither program was run.

No fix was lost, not even those of the killed handheld, and the night coordinator had the whole picture.

## Wrong answers and lost data

| Finding | Cause | Now |
| --- | --- | --- |
| A segment that was 23% swept was 1% swept on day 2, and its tracks were gone. | The default period was 24 hours. | It is the open incident, for up to seven days. |
| A person who had just signed in had "answered the roll call" of the day before. | Answers belong to radios. | A sign-in records the last roll call, which then does not count. Comparing times would depend on two coordinators' clocks. |
| Day 1's ICS 204 had no segment and no person, and ICS 214 no segment. | A shape's record has only its present team. | Each assignment is a log line, and a status line names its team. |
| A searcher who reported "heading out" at 14:41 was checked in at 18:44 on ICS 211. | The forms read only coordinators' lines. | They also read the handhelds' reports. |
| An import dropped "Cliff on the north edge" without a word. | Descriptions were not read. | They are a shape's note, and go to its team. |
| The clue log gave only the time of arrival. | | It also has the time of marking. |
| The badge said 4 unread where the conversation said 2, and answered call-outs stayed unread. | The node has one read mark for each conversation. | The page subtracts what it has shown above that mark. Another tab or `ridgemesh conversations` still counts those. |
| A searcher's own team was "Inactive, never heard". | A handheld hears no reports. | It shows no such state. |
| "Anything that only they received is missing here" was false. | It predated the gateways' store. | Reworded. |

## Smaller findings, all fixed

- A changed briefing made its unchanged photo cross the radio again, and "Asked for the photo" vanished before the first part.
- `person sign-in` silently replaced a signed-in person, `--at 18:10` was refused, and the import's error did not name `--replace`.
- An SOS banner named the radio and not the person.
- On a phone, two links pushed the call sign out of the header, labels covered each other, and a segment was 30 px wide. At 320 px, a call-out's last buttons were hidden.
- The screen said "key epoch", "callout" and "sos ack", and a form had one time in UTC.

## Left as it is

- Sign-ins cannot be imported from a spreadsheet.
- A searcher does not see a clue's number.
- A call-out to everyone includes coordinators who are off duty, so it later shows as failed for them.
- `--location '46 33.499 7 50.113'` is refused as ambiguous with an altitude and an accuracy. The marker form takes it.

## The second pass

A shorter run after the fixes, with a team of four, confirmed them on the screen and in the forms, and `ridgemesh demo --keep` showed its segment and tracks.
The clock tool caused two false findings. With the host's uptime unchanged, nodes took the night for a step of the clock, and moved "last heard" with it. With the uptime faked, it read 57 years, and a pending clue expired.
A night with real reboots therefore remains untried outside the simulator.
