# A withdrawal that reaches the district after its seal is certified as carried

**Rank 1.** It takes one broken link, and no slip. It is a new vote (manifest 7).

**Promise.** J13, J17 ("from then on every reader shows it"), and the changelog: "no new certificate has ... an outcome that they could have turned".

**Steps.** The line between B and LV is down while B withdraws, so `withdraw` exits 1, and B keeps running as it advises. After the close B is recorded as failed. The line comes back. LV logs the withdrawal, its status has `withdrawn_at: ["B"]`, and `withdraw` now exits 0. B's 35 paper noes are refused, since the vote was withdrawn. Its return of no ballots is taken, and `certify` signs 24 to 0 as carried. The results say "Passed (certified)" with no word of a withdrawal, and the audit passes while it prints the order. In the control the line fails just after the withdrawal, and there is no outcome. `district_down.py` gets the same with LV down during the withdrawal, and B off afterwards.

**Cause.** `loggedWithdrawals` in `canvass/withdrawn.go` asks nobody if `record.NamesTowns(m)`. It assumes that a new seal names every such town, but a seal has only what was logged before its last slot filled. So `checkNotVoid` guards only older manifests. Neither it nor the results look at the standing return of a failed town that says `Withdrawn`, or at that town's late seal.
