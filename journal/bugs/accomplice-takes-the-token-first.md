# An accomplice could take a lodged ballot's place

**Found by** a model that reviewed the check on a second device.

**How it showed.** A hacked device lodged a voter's "no" just as she wanted, so her check on a second device passed. But it had first had an accomplice lodge "yes" with the same seed. A token counted once, so her ballot was dropped as spoilt. Only the check of the count showed that, after the close. An accomplice in a run did the same.

**Cause.** A run issues its tokens, but nobody issues that of a lodged ballot. It is just the ballot's first point, and whoever has the seed can encrypt any choice with it. The log still told lodged ballots apart by their tokens.

**Fix.** Under manifest 7 the log tells them apart by their ciphertexts (`record.identityOf`). Each member of a batch still gives at most one ballot, so both count, each for its own voter. Only a ballot with her very choice can take her ballot's place, and that costs the accomplice his own vote. Both recounts follow the same rule.

**Not taken.** Deriving the token from the choice: the device knows the secret, and nothing public could hold the accomplice to that derivation. Counting every true lodged ballot, with no rule at all: voters who work with a town could then lodge copies of one stranger's ballot, and read it from the total.

**Cost.** One SHA-256 for each lodged ballot. Two ballots of a log can now share a token, which shows everybody whether their choices differ, and which they are if so. That takes a device that has cheated, and the transcripts showed both already. Votes under manifests 5 and 6 keep the old rule, since their logs must give the same seals.

**Tests.** `record.TestNoOtherChoiceTakesTheTokenOfALodgedBallot`, `TestVerifyCallsNoBallotOnesOwnThatIsNot` on servers under both manifests, and four cases of `audit.TestAuditorsAndMembersJudgeEachPool`, which the second verifier plays too.
