# Relays that turned slow and then died held a town to one run at a time

**Found by** a model that slowed another office's line for 5 s, and then stopped that office. It had two of the town's four relays. The town then served 120 voters a second of the 160 who came, for good.

**Cause.** Half of the relays being slow is taken to show that the town's own line is. Only a relay's next reply took its mark away, and a dead one gives none.

**Options.** To clear the mark when the link breaks, or after some time, would also clear it on a line that really is slow. There links do break, and a relay's turn can be minutes away.

**Fix.** A run that gets through quickly clears the marks of all relays that have no run and can be given none.

**What is left.** A slow relay that falls silent in a run, without its link breaking, counts until that run is given up.

**Test.** `TestRelaysThatTurnSlowAndThenDieDoNotThrottleTheTown`.
