# With fast keepers, one restarted follower closes a running town for good

Rank 2 (cannot be undone; needs most keepers fast alike, and a restart). New: 0.11.0 stays open in six tries.

**Promise.** storage.md: keepers take the time forward "only when the office starts". clock.go: "not even all of them together can close an office that is running". guarantees.md line 307 admits only an office that starts. TM3.

**Cause.** `Firm` is each process's own. A restarted replica hears the keepers during its recovery, and is overruled unless a leader speaks first. If it is then elected, `followLeader` has its peers drop their firm, right time for its word, since `believes` doubts only a step back. The running time of those peers gets no vote.

**Steps.** The clocks of A's three keepers jump an hour ahead; A stays open. A follower restarts while it has no route to the leader, and the leader is paused for 4 s. The follower is elected, and A seals 874 s early, although two of its three replicas never restarted. `CASE=two` needs no cut or pause: the leader and one follower restart. `CONTROL=1` (the same cut and pause, no restart) stays open in six tries.

**Mend.** Let a peer's firm time (`agreed` is in every message) count as the running time of a replica that starts, so that keepers overrule only if no peer has one. `TestDecide` cannot see this, since it is outside `Decide`.
