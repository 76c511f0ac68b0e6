# 21.42: a member named `Command` received every handheld's default position reports

**Found by** the tester of the operator's tools, a model, on real processes.

**Symptom.** With the call sign `Command` in the roster, reports went privately to that member, and the coordinators' maps stayed empty. After its revocation, no handheld reported at all.

**Cause.** `position.report_to` defaults to the text `command`, which was resolved like a typed recipient. There, a call sign prevails.

**Fix.** For position reports, `command` in lower case means the coordinators. Provisioned files already hold that spelling, so they need no change. Any other spelling still names the member.

**Test.** `tests/daemon/test_report_recipient.py`, simulated.

**Cost.** To report to such a member, write `Command` or its address. A roster that also has the call sign `All coordinators` is the subject of 21.51.
