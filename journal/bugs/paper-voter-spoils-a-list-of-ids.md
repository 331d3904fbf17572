# One paper voter had a whole list of ids refused

**Found by** a model that had not written the code, on real processes. It came with [the desk's waivers](stolen-desk-key.md), and was never released.

**How it showed.** In a correction, a list named one resident who had paper in the first vote. Up to 256 cards were `UNKNOWN` at every reading.

**Cause.** Her paper key has no waiver, so the desk sent none, and the office refused the registration.

**Fix.** A paper key needs no waiver, since no registration can take it. Other cards without one go in a registration of their own.

**Test.** `TestNoResidentWithoutAWaiverSpoilsTheOthersRegistration` fails without the fix.

**Cost.** None.
