# Waits in vain

## The problem

A voter waits for a batch only if one is likely, and otherwise lodges. Whoever waits and then lodges after all has waited *in vain*. In provinces of small towns those are the slowest 1%, and they put the p99 of the service at 5 to 9 s on an idle machine.

The cause is the end of a town's rush. The forecast divides its last 64 arrivals by the time since the first of them. So when the rate falls to a quarter, the forecast needs most of ten seconds to follow, and the last voters of the rush wait for all that time.

## The options

We compared them in a queue model, in which a run takes no time and nobody drops out. Each town has its real electorate, a rush of 12 s at four times its rate, and a final rush. We tuned on Matera, over 80 combinations, and had named the three other provinces before that. Each has ten seeds. For `rush.json` the model has 93.6% shuffle jointly where real runs have 91%, so it flatters that share a little.

Each cell has the percentage who shuffle jointly, and the p99 of the wait in vain in seconds. The patience is 10 s.

| Policy | Matera | Trento | Campobasso | Lecce |
| --- | --- | --- | --- | --- |
| Today's | 64.3, 5.4 | 45.4, 5.9 | 43.8, 5.5 | 69.6, 5.5 |
| Wait at most 5 s for the smallest batch | 47.9, 1.4 | 35.9, 0.0 | 36.0, 0.0 | 50.1, 1.8 |
| Begin a wait only with twice the margin | 60.8, 4.3 | 43.1, 4.4 | 41.6, 3.5 | 64.8, 3.9 |
| Go on only while the mean forecast suffices | 63.1, 4.0 | 44.3, 4.3 | 42.7, 3.5 | 68.2, 3.8 |
| **Believe no higher rate than the last 2 s show** | 62.6, 2.8 | 44.8, 2.2 | 43.2, 1.5 | 68.4, 2.1 |
| The last two together | 61.0, 2.1 | 43.3, 2.0 | 41.7, 1.4 | 65.9, 2.2 |

The patch has the rule in bold. It about halves the wait in vain, or better, and costs under two points of the share. A plain bound costs 8 to 20 points.

## The default patience

A shorter patience trades secrecy for time, so it is a decision of its own. These are for the model of `rush.json`, with the rule in bold.

| Patience | Shuffle jointly | p99 until a voter may leave |
| --- | --- | --- |
| 10 s | 93.4% | 9.1 s |
| 4 s | 83.8% | 3.9 s |
| 3.5 s | 82.3% | 3.4 s |
| 3 s | 79.5% | 3.0 s |

The shortest patience that keeps 80% in real runs is therefore 3.5 or 4 s. In the four provinces, 4 s leaves 32 to 41% who shuffle jointly.

## What failed

Eight tests of the simulation fail with the patch, and pass without it. One script of the line also changes, since three voters lodge sooner.

- **Four lose punctual voters:** `TestVotersInLineShowABlackout`, `TestAPowerCutDoesNotHideABlackout`, `TestVotersOnAnotherNetworkEndNoBlackout` and one case of `TestClosesThatOnceWentWrong`. We have not traced them. Our guess is that the close relies on voters who still wait in line to notice a blackout, and the patch has those lodge and leave first. If so, a shorter patience will meet the same weakness.
- **Four no longer get their run:** `TestACrowdOfLatecomersShuffles`, `TestABallotMovedToAnEarlierRunHasItsReceipt`, `TestADoorWithABadLinkKeepsNoVoter` and `TestPacketsThatStopShowABlackoutInARunThatMostHaveAnswered`. The first demands a run of a crowd that comes in a burst, so the rule may be too quick to give up on one.

No real run has measured the patch.
