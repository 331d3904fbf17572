# One lying replica could silence its peers, or end every term

**Found by** the models that wrote and checked the liars' tests. It was the known bug *peer-can-stop-a-replica*.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Both honest replicas said that another machine ran in their place, and stopped | Any peer's word on a tenure was taken | Each process signs its tenure. Only the key in force counts, so a thief's high number ends with his key |
| The office saved nothing in 150 s | Any message of a later term ends the present one | That word is [rationed](../../internal/node/replica/README.md#unrest), and in a restless office each replica in turn sits out |
| A leader that had shown two logs was elected nine times more | Only an alarm remembered it | Whoever caught it refuses it votes for an hour |

**Tests.** `TestOneLyingPeerSilencesNobody`, `TestPeerThatInventsTenuresKeepsNobodyFromStarting`, `TestCaughtForkerGetsAVoteOnlyAsALastResort` and `TestOfficeServesBesideAPeerThatRaisesEveryTerm` failed before the fix. In the last, the office now serves in 702 to 868 of 900 seconds. No liar was tried on real processes. There, an honest office was whole again within 0.6 s after each of nine restarts behind a cut link and sixteen failovers in a row.

**What lost.**

- *A term needs a majority's signatures*, on paper. An honest replica must end a term alone when it starts without one peer's answer, takes a twin's place or sees a fork. Its peers cannot check any of those. One that is ahead in its term and is never heeded is lost to its office.
- *A budget of terms for each peer*, on paper. A liar that raises only one peer's term spends that peer's budget at the third replica, so the honest two shut each other out. Turns need no blame.
- *The first build* let a new leader be unseated for free, since it had yet to time an entry. It served in 2 of 150 seconds.

**Cost.** A start takes a signature, which its first messages carry. An honest replica that has unseated more than three leaders lately waits 1 to 256 s to be taken back, while the others serve. After twelve quick terms an election can take 4 s longer. A liar can frame a leader as a forker, which delays an election by 40 s if only that one can win.

**Still open.** The liar still has most of the first three minutes, and can cause a failover every few minutes after that. The turns go by each replica's clock, so they fail if an honest one is some seconds wrong too. A liar that takes the lead, or poses as leader or candidate, and then does nothing is *leader-withholds-service*. So one liar can still stop an office until it is switched off, but the status then names it as the leader, unless it poses as a candidate.
