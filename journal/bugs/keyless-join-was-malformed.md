# A join without keys was refused as malformed

**Found by** a model that held a record of voters' requests against the promises, on separate processes.

**How it showed.** An office restarted after its seal. Late voters were told, signed and for good, that it could not read their message, and not that it had closed.

**Cause.** A voter who gets no keys joins all the same, to have a signed reason. That join had a pad key of zero, which no door reads. Its test played the office by hand, and never parsed the join.

**Fix.** It has a pad key that is thrown away.

**Test.** `voter.TestAVoterGivesUpOnAnOfficeThatClosedWithoutKeys`.
