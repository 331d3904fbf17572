# Answers to a ring ended a doubt that was true

**Found by** a model that had not written [the ring](../ringing-back.md), on real processes, in three ways. The bug was never released.

**How it showed.** A town closed on 14 to 22 punctual voters, under a seal with no mark. 0.11.0 waits and counts them all.

| Case | Cause | Fix |
| --- | --- | --- |
| A queue of 4 s each way, in which no dial can finish | Packets count as stopped after 3 s, but an answer counted for a minute | An answer counts for 2.5 s |
| HAProxy loses its outer side | The proxy's kernel answered for all 32 | A door rings no address that two of its last 32 farewells have shared |
| One of two networks is cut, and 34 more vote on the other | All farewells were from after the cut, and each of those voters counted twice | One answer is taken off for each voter who has got through since the first loss |

**Not built.** To ring only those who left before the first loss would be more exact than the subtraction. But a lost goodbye's batch mates leave at that very time, and they are the ones who can answer for it.

**Cost.** The ring no longer helps behind a proxy, or where the network is back only after the ring. Village 400 closes 49 s late again, as it did before there was a ring, so `TestLostGoodbyesHoldUpNoVillage` has its old mark back. A proxy that gives each voter a source address of her own would still answer for her.

**Tests.** `simulation.TestLateAnswersEndNoDoubt` and `TestVotersWhoCameSinceAnswerForNoNetworkThatIsDown`, which fail without the fix, and `transport.TestAProxyIsNotRungInPlaceOfItsVoters`. The ring's first test in `transport` now gives each voter an address of her own.

## Two more ways

**Found by** another model that had not written the ring, on real processes. Neither was released.

| Case | Cause | Fix |
| --- | --- | --- |
| A filter drops all data, and passes bare TCP. The town closed on 105 punctual voters | A FIN and its acknowledgement have no data, so all devices answered | One stuck dial voids all answers since the last voter, and the doubt stands again. That alone did not mend it, since here the door's kernel sees no lost packet, but only a connection that says nothing. So three such mute dials void the answers too |
| A carrier fails whose voters share one address, and a few home lines answer. The town closed on 33 | The fix for proxies, above, did not ring shared addresses, and so missed their silence | They are rung. Their silence counts, and their answers do not |

**Cost.** Three idle connections of a scanner undo a ring, and the town then waits as if it had none.

**Tests.** `simulation.TestDialsThatComeToNothingBringBackTheDoubtThatARingHasEnded` and `transport.TestTheSilenceOfVotersWhoShareAnAddressCounts`.

## Three more behind those fixes

**Found by** a third model, by reading those two fixes. It then showed each in the simulator, where the town closed on 11 to 14 punctual voters. The first also lost 105 on real processes.

| Case | Cause |
| --- | --- |
| The filter again, and the leader fails after the answers | The answers had erased the doubt from the log, and only that leader's memory could bring it back |
| The filter again, and one voter on another network is heard after the answers | She ended the hush, and with it the copy of the doubt about four voters who were cut off |
| The carrier again, with 1 or 3 of the last 30 voters | Up to an eighth of the devices could be silent |

**Fix.** [One invariant](../ringing-back.md#one-invariant-in-place-of-the-guards) replaces the copy of the doubt, the rule for taking answers back, and the eighth. That page has its cost. A dial now also counts as failed if it ends in under 3 s, as it does where a filter resets it in mid-handshake.

**Tests.** `simulation.TestANewLeaderInheritsTheDoubtAndNotTheAnswers`, `TestAVoterOnAnotherNetworkMakesNoAnswersFinal`, `TestACarrierOfAnySizeIsMissedByItsSilence` and `server.TestADialThatEndsAtOnceHasFailed` fail without it. `TestFilteredEvenings` plays random filters.
