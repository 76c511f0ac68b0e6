# A member that is left out of a team with its roster team's name still shows that team

- **Found by** a tester, a model, as a lead. A model reproduced it in the simulator.
- **Symptom.** After `team set Ridge` without one member of the roster's Ridge, the coordinators show that member in no team, and send it none of Ridge's messages. Its handheld shows Ridge.
- **Cause.** The member gets a release, which always means its roster team. It does not know that a team of the day has replaced that team.
- **Not fixed.** A second kind of release could say "no team". It would have to be undone whenever the replacing team is disbanded or loses its last member, also across a partition. A handheld without a team also alerts no teammates of its SOS, so the wrong name is the safer state.
- **Test.** `test_member_that_is_left_out_of_its_roster_team_has_the_same_team_everywhere` in `tests/incident/test_views_after_faults.py` is an expected failure.
