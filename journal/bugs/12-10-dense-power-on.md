# Forty relays filled the channel at power-on

**Found by:** the tester of the gateway leads, a model

**Symptom:** The channel was full for 3 to 4 minutes.

**Cause:** Each relay spent its burst of control airtime in the first seconds, and the collisions kept the relays from counting each other.

**Fix:** Solicitations count toward the density, and each unverified relay beyond three postpones a node's control frames by up to 6 s. In 8 simulated seeds,
the airtime in the first 180 s fell from 151-175% to 48-73%. Counting solicitations alone gave 131-145%, and removing the burst as well 101-115%. A version with
four relays and 5 s took 81% on real processes.

**Test:** `tests/radio/routing/test_first_contact.py`, `test_power_on_of_forty_relays_in_range_of_each_other_leaves_airtime`. On real processes: 42%, and four texts
within 26 s.

**Cost:** A relay among many joins later: 37 of 40 had an uplink after 180 s.
