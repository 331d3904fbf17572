# Faint signs of an outage

## The problem

An office ignored one voter who was cut off, two who hung up, any number who fell silent, and a voter who told of a short wait. If the voters' network then stayed down until the close, the seal had no mark. That was the known issue *outage-without-a-trace*.

A [policy that lets voters lodge sooner](waits-in-vain.md) also made four tests of the close lose voters. We had guessed that the close relies on those who still wait in line. The set-up of the three scripted tests bears that out: thirty voters fill the pool within a second, five or ten follow, and the network fails one to five seconds later. The old forecast kept those few in line, where the outage cut them off. With the first form of the new one they had lodged and said goodbye. The fourth test is a random close, which we did not trace. All four pass with the forecast as built.

## The options

| Option | What came of it |
| --- | --- |
| A busy office that suddenly hears nobody enters an interruption | Not built. It would mend all of the above, but calm evenings give the same bytes. A third of the random closes have their crowd stop 12 s before last call, at up to 110 voters a second, and the oracle demands a close on time and without a mark. In the four tests the crowd stops 5 to 8 s before. Only a threshold that is fitted between those could pass both |
| The last voter's device stays connected after her receipt, as a probe | Not built. It is the one way to get new evidence, and does not depend on the patience. It needs a change of the protocol, and a page that stays open |
| Believe faint signs under every plan | Not built. With 8 s after last call, one last voter who loses her signal would hold every total for 100 s. `line/testdata/returns.txt` demands the opposite for four sleeping devices |
| **Believe them wherever a report cannot keep a calm office open** | Built. That is so with 100 s or more after last call, and so by default |

The rule is that only a voter who is heard shows that voters can reach the office. If the last news is that one has been cut off, or that two have hung up or fallen silent, a report goes on until anybody is heard. A lone dropout is left out, because the oracle demands a clean seal of an evening that ends with one.

## What it gains, and what it does not

It adds the mark, and serves nobody more: a report never holds the doors past the default closing time. `faint_signs_test.go` has each sign, with and without a failover.

It also makes up for part of what a shorter patience takes away. A town with five voters a second used to have dozens in line, and now has about five who are lodging. An outage then counts as `reported` more often than as `cut-off`, and only the latter keeps the doors open until the hard stop. So in such a town an outage of 12 to 22 minutes could end with a mark, where the voters would have been served. [The check](#the-check) has measured that, and mended most of it.

No older sign became needless, since plans with short times still depend on them. All the marked tests of the known issue have 8 s after last call, so all still fail, and the issue stays for such plans. Three of them have no sign at all, and show the [limit](two-runs.md#the-two-limits).

## The check

A model that had not written the change found three faults, and each has a test in `faint_signs_test.go`.

**Needless marks.** An office notices a dropout seconds after she has gone, and took her for its last news although others had got through since. A loss now counts only if nobody has been heard since it happened. `TestOrdinaryEvenings` has the worst calm evening: voters come until last call and nobody after it, and the packets of 2% stop for good. Each cell has 100 seeds, and no close was late.

| Voters a second | Marked before | Marked now |
| --- | --- | --- |
| 1 | 6 | 1 |
| 5 | 23 | 7 |

So a federation of many towns should expect some marks on a calm evening. One latecomer who gets through ends the doubt of a faint sign. No mark makes a question undecided. A first form of this measurement lost 5% of the voters, and broke off wherever a town had not sealed on time, before the change as after it.

**A lost mark.** A new leader dropped the sign if the last voter had been heard over a minute before last call. It now goes on with it. A sign is still lost if the leader fails before it has noticed, or before that minute.

**Lost votes.** These are 150 towns of `TestLongOutages -in-towns`, with the default times. In 100 villages the patience made no difference.

| Patience | Punctual voters unserved | Seeds worse, and better | Seeds with a loss and no mark |
| --- | --- | --- | --- |
| 10 s | 965 | | 8 |
| 3.5 s | 550 | 2, 10 | 10 |
| **3.5 s, and a busy office that stops dead waits** | **459** | **2, 14** | **10** |

The shorter patience serves more, since fewer are in line behind a proxy that fails. But seed 95 lost 48 voters whom 10 s had served, and the new rule serves them. Still worse are seed 119, which loses one voter to an outage with no sign, and seed 135, which loses eight in place of six. In seed 81 the loss is halved and the mark is gone, since the power fails before the sign is noticed. The first row is today's code with 0.10.0's patience, and not that release.

The price of the rule is a total that waits for the hard stop if a rush ends before last call, its last voter's packets stop, and nobody else comes.

**New seeds,** all with a patience of 3.5 s, and before these fixes.

| Random closes | Played | Failed |
| --- | --- | --- |
| Villages from 11000001 | 390 | 11000065 closes 23 s late. A door that flaps kept a slow voter out for 9 s, and she tells of the lull. The wait is right, but the oracle knows no outage for that fault. It is left as it is |
| Villages from 12000001, with the default times | 230 | In 12000124 one liar ends a lull, and the seal has a mark. It is marked as *three-voters-feign-a-blackout* |
| Towns from 13000001 | 100 | 13000071 loses the one voter whom a failed proxy has cut off. It is marked as *outage-without-a-trace* |
| Towns from 14000001, with the default times | 150 | None |

All three fail with a patience of 10 s too. Village 9000848 is now marked as *lost-goodbyes-pass-for-a-blackout*.

After the fixes we played 300 villages from 15000001, and with the default times 150 villages from 16000001 and 100 towns from 17000001. Towns 17000030 and 17000035 close a second question about 40 s late, and did so before the fixes. Each has forty liars, and its seal lists the `cut-off` that twenty can feign. That is a [limit](two-runs.md#the-two-limits), which the oracle does not excuse with the default times.
