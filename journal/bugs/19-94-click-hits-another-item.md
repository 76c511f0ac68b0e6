# A click acknowledged another SOS, or answered another call-out

**Found by** the second tester of the console fixes, a model, in Chromium on real processes.

**Symptom.** A new SOS scrolled the banners to the top 0.3 s before a click, which then acknowledged a different one. A new call-out likewise took the tap that was meant for the previous one. The cards of the SOS tab had the same fault.

**Cause.** [The guard](19-48-click-on-another-sos.md) compared only the order of the alarms. It saw no scrolling, no call-outs and no cards.

**Fix.** The guard compares positions on the screen before and after each rendering, for every banner with a button and every card with Acknowledge. One that now covers the previous area of another ignores clicks for 0.8 s.

**Cost.** Such a click must be repeated.

**Tests.** `tests/console/test_displaced_click.py`.
