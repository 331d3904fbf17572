# What a seal owns up to

It replaces [What a seal may say](lost-time.md#what-a-seal-may-say).

## One rule for the seal

### The problem

A seal could call all its non-voters uncounted, or none. Release 0.8.0 said it whenever the hard stop came before everyone was heard, so three voters who stopped their packets could make a result say that its outcome might have been another.
To stop that we had added a quiet spell, thresholds of five and twenty, and a fourth column in the ledger. The seal was then silent in cases where 0.8.0 had spoken, and five voters could still feign the rest.

No threshold can do better. Five who feign send an idle office just what five send whose network is down. The fault was in having only two things to say.

### The options

| Option | What came of it |
| --- | --- |
| The rule of 0.8.0 | Not built. Three voters can put a result in doubt |
| A number for `uncounted`, such as a multiple of those who were cut off | Not built. It reads as a bound, and the office knows none |
| A second count of all other non-voters, "in doubt" | Not built. Three voters would put the same large number on the page, under another name |
| Never `uncounted` for a blackout | Not built. It needs no threshold, but a city with thousands cut off would then say that those left out could not have changed the outcome |
| **A line `cut-short`, which counts offices** | Built |

A lane that closes before everyone is heard always says so, as in 0.8.0. It says `uncounted` if the time that it owes is known to be lost, and else `cut-short`. It also says the latter if a doubt has outlasted its 100 s and still stands, which left no mark before.
The one threshold left is the smallest floor, twenty, from which voters' word counts as knowledge. Secrecy does not hold against so many colluders either.

The quiet spell, the grave blackout, its column and a field of the pulse are gone. The rule has 35 lines, where it had 85.

| Case, at the hard stop | 0.8.0 | With the thresholds | Now |
| --- | --- | --- | --- |
| Three or four are cut off, or feign it | uncounted | nothing | cut short |
| Five to nineteen, and nobody else comes | uncounted | uncounted | cut short |
| The same, and another voter gets through | uncounted | nothing | cut short |
| Twenty or more | uncounted | uncounted | uncounted |
| The office is back from a long outage for 12 s, and nobody has come | uncounted | nothing | uncounted |

The column of 0.8.0 is from reading its code.

### What it costs

- At first `cut-short` did not enter `could_change`, and a failover could lose it. [late-seals.md](late-seals.md) mends both. A seal that accounts for every voter does not say it, as with `uncounted`.
- Outages in a row until the hard stop give `uncounted` again, even if all voters were in fact served. The office cannot know that: a client may pause for 15 s, and the gaps were 8 and 12 s.

## One full door

At [full size](full-size.md), one office told punctual voters *unheard* over 2,000 times, under a seal that did not own up.
The report shows the refusals begin at 177 s, at up to 200 a second, and die away over ten seconds. So the office had declared everyone heard while a crowd was still coming back. Its doors' reports were not kept, so we do not know which of two causes struck.

We had guessed that the gate did not report its drops. It does. But an overload went through the rule for doors that are down, and that rule is wrong for it twice:

- **It counts only a majority's trouble.** A voter passes a dead door in a second. A full one holds her for up to 15 s and then tells her to pause, and all of a town's voters try the same door first.
- **It takes the shortest of the doors' spans,** since one working door ends a search. The way back is then too short for those whom another door has kept for a minute.

A door now reports its overload apart from its other trouble, and the office makes up the way back from each door's. One door may lie, so that is time in doubt, of at most 100 s, which is more than any voter needs to get past one full door.
It counts as known, for the seal, at the leader's own door or at two.

To count all of one door's trouble would have been less code. But a process that is held up for half a second counts as troubled, so on a busy machine that would delay ordinary totals by up to 5 s.

The simulator had no overload at all, which is why the oracle never found this. Its machines can now drop dials and hold joins. `TestRandomOverloadsAtAClose` fails on 26 of 200 seeds without the fix, and on none of 1,000 with it.
The first cause is reproduced by a test of its own. The second is from reading: the scripted case that we wrote for it also passed without the fix, and was not kept.

## A verdict that was lost

In the same run 43 jammers were told *blamed*, and the audit found no verdict. The leader signed that refusal as it proposed the verdict. A cheat now stays seated until the run's entry is applied, and is refused only if the log then names it.
That also covers the hard stop, which can put a plain void in the verdict's place. We read the other final refusals: none speaks of an entry that has yet to count. *Unheard* rests on the leader's own hearing, so a new leader might still have served that voter, who leaves a notice.
The rehearsal also read the verdicts of one replica, which may lag, and now takes the longest list of all.
