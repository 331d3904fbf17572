# After a power cut, recovery waited behind refills and repeats

**Found by** a model that had not written the code, on real processes with packet-limited links.

**How it showed.** Two machines came back after 45 s, and their replicas took over a minute to recover logs of about 40 entries. Three towns had no leader for that long.

**Cause.** Catching up had no budget. Each leader sent each returning keeper 4 MiB at once, and the keeper's peers sent the same entries. A peer's answer to a recovering replica travelled on the connection of those pieces. Meanwhile every question was repeated at a fixed rate, into the queue in which its last copy was waiting. Waiting voters did the same, which is a bug of its own.

**Fix.** The longer anything waits, the less it sends. A refill that the office can do without gets only what the links have to spare, from one source. The answer to a probe goes among the urgent messages. Probes, questions to keepers, polls, offers and the signs of a slow message get rarer with the wait. [refills.md](../refills.md) has each change's gain.

**What failed on the way.** A recovering replica first judged whether the office could spare it by the peers that it heard. Followers do not talk to each other, so after two seconds it thought itself needed. It now goes by whom its peers hear. And a model that had not written the change found that a leader which had been cut off was then refilled at the lowest rate for good, on free links. The budget had read a peer's queue from the bit that says whether it would make a good successor. The queue now has a bit of its own, and `TestLeaderThatWasCutOffIsRefilledAtOnce` shows that.

**Cost.** Behind a lasting queue an office stays longer without the keeper or follower that was away. A keeper office that was left out is taken back only once it has caught up, so a second failure in that time stalls an office with three keepers, as it would during the absence.

**Tests.** In `replica`: `TestRefillGivesWayToAQueueAtEitherEnd`, `TestKeeperIsRefilledFromOneSource`, `TestRecoveryWaitsBehindNoRefill` and `TestReplicaBehindAQueueRepeatsItselfEverMoreSeldom`. Also `transport.TestSignsOfASlowMessageGetRarerAndItsSenderStillHearsEachTick`, `notices.TestAFollowerOffersANoticeEverMoreSeldom` and `proposer.TestAFollowerDoesNotFloodItsLeader`. Each fails without the fix. `TestRefillOnAFreeLinkIsNotHeldBack` and `TestRefillThatTheOfficeNeedsWaitsForNoQueue` guard the limits of the budget.
