# An oracle for the close

## Why

Three releases rebuilt the close, and their tests missed that it lost whole batches with no fault. The storms' voters all wanted the same questions, and both the storms and the rehearsal's checker took the product's own `uncounted` as an excuse.

`TestRandomClose` judges by the harness's record alone. `close_oracle_test.go` has its six rules. A model wrote its first form while reviewing 0.7.0, which failed 190 of 500 seeds, 40 of them with no fault.

Of 4,336 new seeds, 8 still failed. Those, and sweeps in which every close had an outage of the voters' network, showed [seven more causes](bugs/rare-closes.md).
With most of them mended, 13 of 3,637 closes with such an outage failed, where 27 of 1,808 had. One random close in 14 has one.
Of 3,040 further seeds six failed, for [the word of a lull](bugs/word-of-a-lull.md), [a bare floor](bugs/bare-floor-left-alone.md) and [a failing door](bugs/strikes-for-a-failing-door.md). 400 with `-dark` passed.
With those mended, 803 new closes with an outage of the voters' network pass, and over 500 others. The goal of 20,000 was not run.

## What it draws

Skipped questions, staggered closings, gatherings, extensions, latecomers who are honest or who lie, cheats, quitters, slow lines, added doors, lines of several batches, and up to two of twelve faults around last call.

It has no overload, since the simulator has no processor to run short of, and its voters are handed the keys. The rehearsals cover both.

## The rehearsal's checker

It took any fault as an excuse for a stranded floor, and a seal's `uncounted` as one for every unlisted voter. It now asks the faults that were dealt whether time ran out, and has the rule on voters left behind.
At once it found three scenarios whose seals said `uncounted` though their last fault was over half a minute before.

It still lets any recent fault excuse a voter without an answer, or one told *closed*. And a voter who was turned away near the hard stop counts as a sign of overload, which the history cannot tell from an office that turns voters away for no reason.

## What the oracle excuses

- An outage that reaches the hard stop, if the seal lists its voters or calls them uncounted.
- An outage of the voters' network that nobody was connected to see, if nobody whom it kept out gets in before the closing time. It looks like an empty town.
- A liar's vote, if an outage covered last call. It sends the same bytes as a punctual voter who was kept out.
