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

It also makes up for part of what a shorter patience takes away. A town with five voters a second used to have dozens in line, and now has about five who are lodging. An outage then counts as `reported` more often than as `cut-off`, and only the latter keeps the doors open until the hard stop. So in such a town an outage of 12 to 22 minutes can now end with a mark, where the voters would have been served. We did not measure how often.

No older sign became needless, since plans with short times still depend on them. All the marked tests of the known issue have 8 s after last call, so all still fail, and the issue stays for such plans. Three of them have no sign at all, and show the [limit](two-runs.md#the-two-limits).
