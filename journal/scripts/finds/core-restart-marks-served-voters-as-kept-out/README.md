# A restart of the leader takes served voters for lost ones, and the result says that the outcome could have changed

Rank 2. New in 2b6b4e6e: 55083825 passes this script. It takes an orderly restart or a crash of a town's leader within a second or two of its last voters, if those are entitled to a question that they have not answered. No voter may come afterwards, as in a village.

**Promises.** C19 (a seal that accounts for every voter says neither `uncounted` nor `cut-short`), C43 and R2. `docs/protocol.md#Faint signs` says that a new leader counts only "those who have joined since the log's last ballot". These voters' ballots are in the log.

**Steps.** A town has two questions. Its last three voters answer one with `referendum vote`, get their receipts and exit with 0. The leader gets SIGTERM and is started again. The seal says `cut-short 1`. The audit says that 267 "may have been kept out", and "The outcome could have been changed by the voters who were not served". With `CALL=110`, which behaves as the default last call does, the seal also lists a `reported` interruption of three minutes that never was. `GAP=1` (a second before the restart) and SIGKILL show it too.

**Cause.** `missLastComers` (`line/pulses.go`) takes every join that the follower's guestbook has not yet forgotten (`JoinedBetween(time.Time{}, ...)`; a book looks only every 2 s). It then tests `EntitledIn &^ Settled`, over all questions, and not the lanes that the join asked for. Two such voters make a hush that lasts until somebody is heard. By the code, a question that has not opened yet would do the same to voters who answered all that they could.

**Control.** `CONTROL=1` leaves the restart out.
