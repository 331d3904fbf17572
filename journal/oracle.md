# An oracle for the close

## Why

Three releases rebuilt the close, and their tests missed that it lost whole batches with no fault. The storms' voters all wanted the same questions, and both the storms and the rehearsal's checker took the product's own `uncounted` as an excuse.

`TestRandomClose` judges by the harness's record alone. `close_oracle_test.go` has its rules. A model wrote its first form while reviewing 0.7.0, which failed 190 of 500 seeds, 40 of them with no fault.

Of 4,336 new seeds, 8 still failed. Those, and sweeps in which every close had an outage of the voters' network, showed [seven more causes](bugs/rare-closes.md).
With most of them mended, 13 of 3,637 closes with such an outage failed, where 27 of 1,808 had. One random close in 14 has one.
Of 3,040 further seeds six failed, for [the word of a lull](bugs/word-of-a-lull.md), [a bare floor](bugs/bare-floor-left-alone.md) and [a failing door](bugs/strikes-for-a-failing-door.md). 400 with `-dark` passed.
With those mended, 803 new closes with an outage of the voters' network pass, and over 500 others. The goal of 20,000 was not run.

## What it draws

Skipped questions, staggered closings, extensions, latecomers who are honest or who lie, cheats, quitters, slow lines, added doors, lines of several batches, and up to two of twelve faults around last call.

It has no overload, since the simulator has no processor to run short of, and its voters are handed the keys. The rehearsals cover both.

## The rehearsal's checker

It took any fault as an excuse for a stranded floor, and a seal's `uncounted` as one for every unlisted voter. It now asks the faults that were dealt whether time ran out, and has the rule on voters left behind.
At once it found three scenarios whose seals said `uncounted` though their last fault was over half a minute before.

It still lets any recent fault excuse a voter without an answer, or one told *closed*. And a voter who was turned away near the hard stop counts as a sign of overload, which the history cannot tell from an office that turns voters away for no reason.

## What the oracle excuses

- An outage that reaches the hard stop, if the seal calls its voters uncounted.
- An outage of the voters' network that cut off fewer than three, or that closed their connections for over 15 s. Its voters must then be in the notices.
- A liar's vote, if an outage covered last call. It sends the same bytes as a punctual voter who was kept out.

## Checking the rule for lost time

With lodging, one owed voter who is unserved is a breach, and so is a late close. A seed takes 1.4 s, nearly all of it the voters' cryptography.
So `TestRandomVillageClose` has smaller towns and batches, at 0.28 s a seed, and six more kinds of fault. It found all but the first of these, which the larger closes did not.

| Case | What went wrong | Cause |
| --- | --- | --- |
| 19 and 5 on another network | 40 were unserved | A new leader did not miss held voters whom the floor had since saved |
| Seed 176 | No leader until the hard stop | After a power cut, one replica without an uplink stalled the election |
| 1121, 10848 | The roll was called uncounted | Lodgers who had their receipts were missed for certain, and never came back |
| 10383 | Three were unserved | Voters who had been asked to lodge were not named to the next leader |
| 10636 | One was unserved | Just after trouble, lodgers whose packets stopped were not missed |
| 11358 | The close was 110 s late | A failover turned three who had quit into a sign of an outage |
| 11487 | A liar voted | A flapping door put the hearing off past the closing time |

Those came from about 4,700 village closes on three builds. On later builds 500 village closes, 500 larger ones and 50 in the dark left nobody unserved, and let no latecomer in. The goal of 20,000 was not run.

Our first limits for a late close were guesses, and too tight. They grew to what protocol.md says: a minute after an outage, one more if packets stopped, and 10 s and five round trips after a voter hangs up.
The first test of a door that feigns a blackout passed for a wrong reason, since the liar's own code reported its invented voters as gone. A planted bug showed that.
A door that also had 150 voters sign fresh joins, five every 3 s, held its office open for 347 s, with nobody uncounted. That was *leavers-hold-an-office-open*, which has [since been bounded](lost-time.md#what-a-seal-may-say).
