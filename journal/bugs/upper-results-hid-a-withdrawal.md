# The results above a town hid its withdrawal until the close

**Found by** the model that wrote withdrawals, and listed as open since then.

**How it showed.** The district's page said "Voting is open" of a vote that was withdrawn everywhere.

**Cause.** A withdrawal is only in the towns' logs. An office above learns of it from a seal.

**Fix.** A result without a count asks the towns beneath it. It says that the vote was withdrawn, or for how many voters, and JSON has `withdrawn_at`. To log withdrawals above as well would have made an order that can take effect in one place and not in the other.

That missed a town which was [switched off](silent-town-hid-its-withdrawal.md).

**Test.** `results.TestThePagesAboveATownShowItsWithdrawalBeforeTheyHaveACount` fails without the fix.

**Cost.** While such a page is read, each town is asked for its status: every 30 s among 2,000 offices, and at most once a second. A page can wait 1 s longer, and the command 4 s. That load was not measured at full size.
