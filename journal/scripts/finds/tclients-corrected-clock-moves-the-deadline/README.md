# A latecomer counts once she has set her clock right, and a punctual voter is refused (rank 1)

**Promise.** guarantees.md, "At the close": "If the plan names a `deadline`, none counts who began after that, unless her office has had trouble"; "A voter who is back before the closing time is served", on the same device; "An honest latecomer leaves none" of the notices. `Attempt.Tried` says that the device's clock "may be wrong by any amount". No limit names a clock that is set between two tries.

**Steps.** A calm town, a plan with a `deadline`, and the unchanged `vote` on one wallet.

1. A resident first runs `vote` 20 s after the deadline. Her clock is an hour slow. The office refuses her: "voting has closed". Her clock is set right, and she runs the same command again: **`saved`, and counted under a clean seal**. The page invites just that, since it says "This device's clock is wrong".
2. A resident casts 20 s before the deadline without a network. Her clock is an hour fast, and is set right once she is online. She is back 20 s before the closing time, and is **refused as `closed`**, with no notice and no mark.
3. A resident first comes after the seal, an hour slow, and again with the right time. She is told "You began in time", and the town **records and publishes her notice** that she was kept out.

With `CONTROL=1` each clock stays as wrong as it was: 1 and 3 are refused without a notice, and 2 is served.

**Cause.** The wallet notes each try by the device's time of day. `dateAttempts` in `voter/notice.go` converts all of them with the clock's error of *this* visit. Since 1685617d that dating also gives a vote (`askAsPunctual`).

**Fix to try.** In 1 and 3 the office had answered the first try: a majority had refused it as late, and the wallet has a ticket with the office's date. Drop or re-date the tries of a visit that has reached the office. Case 2 needs a steady clock, such as the time since boot, or else a stated limit.
