# Clerks were told that a resident with a held ballot had not voted

**Found by** a model that had not written the code, in Chromium on real servers.

**How it showed.** The clerk's page and `voted` said "has not voted". A new letter or a recorded death then withdrew the ballot without a word.

**Cause.** `api.Voted` had no field for a held ballot.

**Fix.** It has `held`. The page and `voted` say that a ballot is cast, and both officials read that their order withdraws it. The page and `cancel` say afterwards that it is withdrawn, and for a new letter that the resident must vote again.

**Cost.** None. A briefing already told anybody which credentials have held ballots.

**What is left.** A ballot that is cast between the last look and the order's entry in the log is withdrawn unannounced.

**Test.** `clerkpage.TestAClerksMishapsInABrowser`.
