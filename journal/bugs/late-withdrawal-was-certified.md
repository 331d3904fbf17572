# A withdrawal that became known after the total was certified as carried

**Found by** a model that had not written the code, on real processes.

**How it showed.** A town withdrew while its district was down, went off, and was recorded as failed. It came back after the total was sealed. Its 35 paper noes were then refused because of the withdrawal, and `certify` signed 24 to 0 as carried. The results and the audit had no word of it.

**Cause.** A seal names only the withdrawals that were logged before its last slot was filled. `certify` took a new manifest's seal for complete, and asked the logs only under older ones. No reader looked at the town's own return, which said that the vote was withdrawn.

**Fix.** A count is decided by its seal together with all that its returns say of withdrawals (`Canvass.Knowing`). So the offices, `certify`, the results and both recounts agree on it. For a town without a return, `certify` and the results ask the logs above, under every manifest. That also mends the results of a total that 0.11.0 has sealed.

**What is left.** While such a town has made no return, only running offices know of its withdrawal. The recounts and the results of an archive then give the provisional outcome of the seal. A certificate that was filed before any log knew keeps its outcome, and the running results name the withdrawal beside it.

**Cost.** A result with a failed town waits up to a second for its office's status. `certify` and the return of a silent town wait up to 5 s for silent offices above it, as under older manifests.

**Tests.** `audit.TestTheAuditOfPaperAndTheResultsFollowAPlainModel`, with its stories of late withdrawals, and `canvass.TestAWithdrawalThatOnlyTheDistrictsLogHasVoidsAnOutcomeThatItCouldTurn`.
