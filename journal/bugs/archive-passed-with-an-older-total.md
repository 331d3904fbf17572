# An archive passed with an older paper total

**Found by** a model that had not written the code, and listed as a limit since 0.9.0.

**How it showed.** An archive whose file `paper` was replaced by an earlier one passed both recounts, with the outcome from before a recount.

**Cause.** They read only those pages of the book that `paper` names.

**Fix.** An archive with a page beyond its total is incomplete. Both recounts then decide nothing, and `results` calls the returns unread.

**Test.** `audit.TestTheAuditOfPaperMissesTheTotalOfLaterFilings` fails without the fix. The second verifier must agree on its archive.

**Cost.** None.

## What no audit can find

Each of these has a marked test in audit/unprovable_test.go. The false record has the same bytes as an honest one, so a check that refused it would refuse that too.

| Name | The honest twin | What would help, and why it is not done |
| --- | --- | --- |
| *archive-has-no-date* | With the later pages removed too, it is the archive that anybody made before the recount | A signed date would show its age, and not that anything came since. No last word exists, since a new certificate can always follow. Only the district can say, so run `archive` again or compare the certificate's hash |
| *shared-box-audited-as-a-sum* | The same keys, of which other ones live in the hamlet. Only the hashes of the towns' own rolls differ | A Merkle proof into those for each paper voter. In a trial on 1,000 hamlets with half of their voters on paper, the proofs also named 98% of the other keys among 10 voters, and 89% among 50. That shows who of a hamlet has voted online. A proof without knowledge might do, and was not tried. [Three other ways](../paper-returns.md) were weighed |
| *signature-has-no-date* | The same order, taken just before the replacement | A place for the replacement in the sealed log. But an office that takes the late signature is lying, and chooses that place too |
