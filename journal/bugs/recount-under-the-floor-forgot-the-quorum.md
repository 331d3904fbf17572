# A decisive recount under the floor was refused near the quorum

**Found by** a model that had not written the code, on separate processes.

**How it showed.** The quorum was met by one ballot. The recount that turned the outcome was refused as one that could not.

**Cause.** In judging it, the guests' contested envelopes dropped out of the turnout.

**Fix.** They stay.

**Cost.** None.

**Tests.** `record.TestADecisiveRecountKeepsItsGuestsEnvelopesInTheQuorum`, which fails without the fix.
