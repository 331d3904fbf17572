# Running `certify` again while a village is off turns a certified "carried" into "undecided"

Rank 2: a wrong certified outcome, only under manifest 5. Issue 75: "What could not be read is unknown. It is never none".

**Steps.** A vote frozen by 0.10.0. B misses its floor, and its six voters take paper. D has failed, so `certify` needs a `--reason`. It certifies 27 to 23 as carried. B is switched off, and the very same command is run again. It exits 0 without a warning, and files a second certificate: "undecided, since up to 6 ballots ... could have turned it". All six are in the count. The audit passes it.

**Cause.** `canvass.readVoided` takes any reason, given for whatever purpose, as leave to take an unread town's late orders as none. It says nothing of that, and ignores the number in the certificate in force. `stillHolds` then sees another ground. A first `certify` goes the same way. With unopened ballots it tells a town to open them for nothing.

New in 10dea0b3: 0.11.0 never read those orders (ops/upgraded-vote-counts-paper-voters-as-dropped). Shown twice, and the control passes. `OLD` may name a binary of 0.10.0.
