# A candidate that reached two of four keepers never gave way

**Found by** a model that had not written the code, on real processes.

**How it showed.** A follower lost its routes to two of its town's four keepers, and then the leader died. Nobody had a receipt after 60 s, although the third replica reached all four.

**Cause.** A waiting candidate asked only whether the keepers that answered could hold an entry, which two of four can. An election takes three. So it lacked nothing by its own account, and its signs of life kept its voter from campaigning.

**Fix.** A candidate asks `Rule.IsElected` itself, of the keepers that answer. If they are too few it says so, and whether it needs a reading. Each peer puts the same question about the keepers that answer it, and the candidate hands over to one that could win. No rule for what counts has changed.

**Cost.** Such an election takes about 3 s. Two bits of each message's header that were unused now have a meaning.

**Test.** `replica.TestCandidateThatReachesTooFewKeepersToWinGivesWay`.
