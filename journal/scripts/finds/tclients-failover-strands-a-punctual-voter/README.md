# Under a `deadline`, a failover loses a punctual voter whose ballot is on its way (rank 1)

**Promise.** guarantees.md, "At the close": "Every punctual voter who stays is counted ... even if servers fail", and "A voter who is back before the closing time is served ... Under a `deadline` she must be back on the same device". She is on the same device. The known issue about a new leader and stragglers names only a second device.

**Steps.**

1. She casts a little over two minutes before the deadline, while her own network is down.
2. Another voter gets in 10 s after the deadline, having tried since before it. That one straggler has the leader take everybody.
3. She runs `vote` again on the same wallet, 70 s after the deadline. The leader asks her to lodge, and is killed and restarted while her ballot is on its way. The town has a new leader within 20 ms.

**Got.** The new leader refuses her as `closed`. She stays, and her device goes round the replicas for the 49 s until the close, with the same late date each time. With the default times that is up to eleven minutes. Only then does it date her: "You began in time", and a notice. The seal has `not-served 0` and no mark.

With `CONTROL=1` there is no straggler. She is then refused and dated first, and is saved through the same failover in under a second. A random vote with failovers met this bug by itself.

**Cause.** Her first join is let in by the excuse, so she is never dated, and no guestbook has her as punctual. The excuse ends with that leader. A voter who has sent a ballot needs a seconded refusal (`conclude`, `needsSecond` in `voter/denial.go`), which no replica gives while the lane is open. So `s.done` stays false, `errandIsDue` never starts the dating, and `askAsPunctual` is never reached.

**Fix to try.** Begin the dating at the first refusal as late, as for a voter who stays for a held ballot, or date her before the first join.
