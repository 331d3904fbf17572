# A leader without its uplink kept leading

**Found by** two models, which cut one machine off from other offices.

**How it showed.** Every voter waited until the hard stop, or the office never sealed. The followers reached everything, and every `/healthz` said `ok`.

**Cause.** Only a slow disk made a leader give way, and its heartbeats kept the followers loyal.

**Fix.** A leader says in its messages what it lacks: witnesses after 1.5 s, relays after 3 s. Its peers then try for themselves, and it hands over to one that gets through. A candidate that waits for witnesses does the same.
Stepping down on a timeout alone would be simpler, but an office that is cut off whole would lose its line for nothing, and one with far witnesses would never keep a leader.
For that reason too a candidate with a majority now holds its voters while it waits, and does not campaign again.
A model then showed the first version handing over again and again on an uplink of 320 kbit/s, where the leader's notes waited behind its own requests. It now stays while a long message is getting through.

**Tests.** `replica.TestLeaderWhoseOwnTransfersFillItsLineDoesNotHandOver`, `replica.TestLeaderThatReachesNoWitnessHandsOver`, `TestALeaderThatReachesNoRelayHandsOver`, `replica.TestOfficeThatIsCutOffWholeKeepsItsLeader`.
