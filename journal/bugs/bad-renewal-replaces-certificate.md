# A renewal that browsers refuse replaced a good certificate

**Found by** a model that read the code.

**Cause.** A renewal was taken if its key matched. It could be out of date, for another host, Ed25519, or cut short after the leaf.

**Fix.** A renewal must bring none of those flaws that the old certificate lacks. To refuse every flaw would keep an expired certificate in place of a better one. A restart still takes any.
The first fix knew only of Ed25519. A model that tested it got P-521 through, so the replica and `check` now share one list of keys.

**Test.** `TestARenewalThatBrowsersWouldRefuseLeavesTheOldCertificate`.
