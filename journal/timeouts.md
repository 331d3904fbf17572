# Fixed or fitted step timeouts

Superseded in part: its figures are of runs with several steps, which [one-round](one-round.md) replaced.

## The problem

With 2% dropout, half of it silent, most batches have a step that ends by its timeout. So the
timeout is on nearly every voter's path. If it is short, it cuts honest voters on slow lines.

## Options

Both were built (3aa7161, build tag `fixedsteps`; the fixed one was removed in 3fa0215).

- **Fixed:** 500 ms a step for everyone, and more for a voter who has been cut before.
- **Fitted:** each member gets 1.25 of its own round trip, timed from hello to join, plus a slack that
  follows how late the others in this step are.

`region.json`'s offices at 1,500 voters/s for 50 s, on eight machines of 8 cores, one run each, 70,081 voters:

| round trips | timeouts | service p50 | service p99 | honest voters cut | ballots sent alone | on time, yet turned away |
| --- | --- | --- | --- | --- | --- | --- |
| 20 to 200 ms | fixed | 2.00 s | 3.65 s | 79 | 0.01% | 84 |
| | **fitted** | **1.54 s** | **3.43 s** | **2** | 0.03% | **5** |
| 20 to 800 ms | fixed | 3.34 s | over 1% unserved | 10,637 | 8.83% | 1,472 |
| | **fitted** | 4.31 s | 12.4 s | **0** | **0.00%** | **205** |

## The choice

Fitted. It is faster where lines are good, because a silent dropout with a short round trip costs
nothing: the step was waiting for its slowest member anyway. Where lines are bad the fixed timeout has
the better median, but only by throwing the slow out, and its hold is too short to hide those who stay.

The price is that a voter can claim a slow line. That is bounded (5 s), and slow voters are grouped so
that they hold up one batch in each spell of patience.

## What went wrong

- **The slack fed on itself.** It was first twice the lateness of the step's 90th percentile, and the
  hold used the worst step's. When a machine was busy and a step came 0.8 s late, the relay then held
  for 1.9 s more. The receipt step had a p99 of 1.8 s in `baseline`. The slack now adds the spread of
  the lateness and not all of it again, and the hold uses the last step's.
- **That cut too many at the end.** 11 to 29 honest voters of 102,000 were cut from their office's last
  batch, after which there is no other. So after last call the slack counts twice.
- **One slow voter could strand a whole office.** With a 1.5 s round trip in the final batch, the run
  was too late to issue and all 35 lost their vote. A hostile voter could have done it on purpose. The
  queue now knows how long a run takes with each voter, and leaves out whoever would make it too late.
  That voter was then the one who was stranded: see below.

## Slow voters at last call

A run with a 1.5 s voter needs five round trips from the invitation and 0.3 s, which is 7.8 of the 8 s.
The final batch starts 0.4 s after last call. So such a voter needs an earlier batch, if only the one
that leaves its reserve behind at last call itself.

| option | result |
| --- | --- |
| Start a short batch for them before anyone's patience has run out | What we first did. The mixing policy does not allow it. Removed |
| Shorten the hold to fit the close | Not built. A ballot that just misses the hold travels alone, and the office knows who was slow |
| **Have them take the last batch that is sure to come** | Kept. Before, they sat out their own patience and watched it leave |
| **Let a held line go whole at their last start** | Kept, if that saves twice as many as are expected still to ask. At one for one it stranded 8 ordinary voters where this strands 2 |

In the simulator, 60 offices of 1 to 12 voters a second for 45 s, with 14,156 voters and no dropouts:

| | slow voters left out, of 278 | others left out | all on lines of 0.3 to 1.5 s: left out |
| --- | --- | --- | --- |
| before | 94 | 0 | 861 |
| with both rules | 74 | 2 | 596 |
| **and with the relay dialled before the invitation** | **41** | **5** | **611** |

A tenth of the slow voters ask in the last 4.5 s, and are still connecting at last call. The others who are left out
wait in a busy office whose line cannot fill two batches. There either they or the last to ask must
lose, and only a longer last call serves both.

## Cheats against the clock

We believed that one cheat could not strand a final batch. A sweep in the simulator over the cheat's
offence, round trip (0.1 to 1.5 s) and dawdling (0 to 1.8 s a step) stranded all 40 honest voters in 155 of 468
cases. There were three causes, and with them mended it is none.

- The 1.5 s that an office without dropouts adds to each step was the cheat's to use. It now ends a third of the way to the close.
- A key that cannot be rebuilt was waited for by the slowest member's pace. It is now by that of four in five.
- No batch started in the last 3 s, though a run of voters within 200 ms takes 1.6 s. Each voter now has a last start of their own.

Cheats who take turns cost a run each. The final batch now outlasts four false vectors (three before) or
two dealers of false shares (one before). `TestCheatsCannotRunOutTheClock` keeps the cases.

## Timing a voter twice

A voter is timed once, at its join, so one lost packet made a 1.5 s line look too slow for the final batch. That was the last refusal in 300 trials with a fifth of the packets lost.
A round trip over 1.6 s is now timed again, and the trials refuse nobody. Timing everyone twice would cost every voter a round trip, and was not built.
