# A leader that lacked only a waiver handed over, which ended the order

**Found by** a model that had not written the code, when it gave a replaced test its old fault back.

**How it showed.** Every replica had an order, and their waivers were dropped for 20 s. The leader handed over, all forgot the order, and the office stayed stalled.

**Cause.** The leader counted only on the waivers that it had got. A follower counted on its own order, and so said that it could do better.

**Fix.** While there is a leader, every replica goes by the waivers that it has got (`Replica.rule`).

**Test.** `TestLostWaiverStallsNoOrder`.

**Cost.** None is known.
