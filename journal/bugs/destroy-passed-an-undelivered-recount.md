# `secrets destroy` passed although a recount had yet to reach the district

**Found by** a model that had not written the code, on real processes.

**How it showed.** A vote was certified as carried. A town that was cut off from its district then filed a recount that turned it. The archive had that recount, and the command destroyed the secrets of both offices. The recount could then never count.

**Cause.** The command looked for a return after the last certificate only in the district's book.

**Fix.** It refuses while any archived book at or beneath the office has a return that the district's lacks.

**Cost.** If the district's secrets are gone already, such a town needs `--abandon`.

**Test.** `vault.TestSecretsStayWhileTheArchiveLacksWhatTheOfficesHave`.

## The keepers still destroyed theirs

A model that had not written the fix found that only the town and the offices above it refused. The district's keepers went on, and without them the district never became ready to take the recount. Every office that the question concerns now refuses, and the same test has all offices. The cost is that one undelivered return holds up the destruction everywhere.
