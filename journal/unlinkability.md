# Measuring unlinkability

[docs/privacy.md](../docs/privacy.md) has the method and the current results. This is how the measurement
was chosen, and the two leaks that it found. Every figure is from `go test ./internal/unlinkability -v`, in
simulated time.

## Ranks, not only hits

Counting how often an analysis names the right voter misses one that narrows 100 suspects to 12. So the score
is the rank of the true owner, against its exact mean and variance under a random assignment. The first leak
below raised the hits only from 6 to 8, which is noise, while the ranks stood six deviations out.

A control is needed for each analysis, because a broken analysis also does no better than guessing. Controls
wrap the real relay or client in the test, so neither has a switch that turns a defence off.

## Found: the time at which a key comes

The relay hid who returned shares, and sent each rebuilt key at its next 50 ms tick. We had taken the tick to
be blur enough. But the office knows every round trip, so it knows when the twelfth share is due. A key that
comes a tick later says that one of twelve known members has vanished, and a late ballot is then likelier theirs.

A vote of 1,200 showed nothing (z = 1.6). It took 15,000:

| | z, seeds 1 to 3 | invitation to bundle, mean | 97th percentile |
| --- | --- | --- | --- |
| keys on 50 ms ticks | 6.2, 5.3, 5.5 | 1.13 to 1.14 s | 1.21 to 1.25 s |
| keys at a time that the status states | 1.0, −0.6, 0.2 | 1.14 to 1.15 s | 1.26 to 1.32 s |

The stated time is what four members in five need to answer. Nearly every key has twelve shares by then,
whoever has vanished. It costs little because the hold that follows was waiting for the same slow members to
reach the relay. Waiting for the slowest member would close the last gap too, but would add most of a round trip
to every run with a silent dropout; we did not measure that.

The small vote cannot see this leak, so the test also checks directly that keys come at the stated time.

## Found: a fallback relay's hold was too short

With relays that were only killed, all was well: a closed connection moves every member at once. With power
cuts, members notice after a timeout that grows with their own round trip, and then dial. That spreads them over
about eight round trips, and the fallback held for two holds, which can be under four. The slowest missed the bundle.

With a relay losing power every 4 s, and 6,000 voters:

| holds at a fallback | z of "the slowest cast the last ballots", seeds 1 and 2 | ballots on time that came with fewer than 10 |
| --- | --- | --- |
| 2 | 10.5, 7.0 | 42, 36 |
| 3 | 4.2, 2.6 | 10, 21 |
| 4 (chosen) | 3.9, 2.5 | 13, 6 |

It delays only runs whose relay has failed.

## Not fixed: a batch split between relays

A relay that dies or returns while members are dialling can leave the fast ones at one relay and the slow at
another. No hold mends that, and it is most of what remains. One large vote, just after the change above,
reached z = 8.6 for the choice of relay, with 163 hits against 156 by chance.

What we would try next: fit members' relay timeouts to the roster's pace rather than to their own round trips,
so that they move together; and have the outcome name one relay for the envelopes, so that a batch which split
during recovery is together again before it casts.
