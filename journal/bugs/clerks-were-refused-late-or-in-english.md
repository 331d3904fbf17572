# Clerks found nobody, or were refused late and in English

**Found by** a model that had not written the code, in Chromium on real servers.

**How it showed.** The search missed names that were joined or parted in another way, and the card of a replacement letter. An order that had to fail was refused after both signatures. Ordinary slips in a return got the commands' English. `reinstate` looked for `pollbook.csv`, which a clerk's folder lacks.

**Cause.** The index has only the words as written, and only the office knows who got a spare letter. The page did not foresee refusals, and had words for six mistakes.

**Fix.** A search that finds nobody is tried with its words joined or parted. `api.Voted` says which letter a spare `replaces`. `Canceller.Foresee` names the two sure refusals before anybody signs. Six more mistakes have words in each language. `voted`, `cancel` and `reinstate` take `deskbook.csv` where there is no `pollbook.csv`.

**Cost.** A search that finds nobody can take up to 16 more. Each step of an order asks the office for its hours.

**What is left.** Rare refusals, such as those of rival returns, are still in English.

**Test.** `clerkpage.TestAClerksDayInABrowser`, and `TestAClerksFolderNeedsNoPollBook` in `cmd/referendum`.
