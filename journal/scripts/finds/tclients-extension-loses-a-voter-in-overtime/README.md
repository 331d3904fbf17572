# After an extension, a town that stays open for punctual voters refuses one (rank 1)

**Promise.** guarantees.md, "At the close": "Every punctual voter who stays is counted ... That takes a device that runs, and an office that works again before its hard stop", and "A voter who is back before the closing time is served", on the same device. An extension "moves last call and the hard stop" (O48).

**Steps.** Officials extend a question by a minute. The town is then down from 10 s before the new last call until 3 s after the new closing time. A voter runs `vote` 8 s before that last call, and stops it, since nobody answers. She runs it again on the same wallet 10 s before the closing time, and stays.

**Got.** The town comes back, and stays open for 24 s to make up its outage. It refuses her as `closed`. Her device finds that she "began in time", but only waits for the close, and leaves a notice. The seal lists the outage as made up, with `not-served 0` and no mark.

With `CONTROL=1` the same hours are the planned ones, and she is saved.

**Cause.** `askingSince` in `voter/kept.go` keeps a date over a break only until the manifest's *planned* hard stop. The fix in 1685617d covers this only before the closing time and only under a `deadline`: `dateAttempts` joins again if `noted.Clock.Before(noted.Closes[lane])` and the question is `Firm`. An office in overtime still takes a punctual voter's word, and says so with `noted.Closing`. By the code, the same befalls a plan with `closes`, and a voter whose clock is fast.

**Fix to try.** Join again whenever the dating finds her punctual and the lane has not closed, firm or not.
