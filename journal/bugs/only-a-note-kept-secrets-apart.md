# Only a note kept the two sides of a secret apart

**Found by** a model that had not written the code, in the project's own documents. They were *check-goes-to-the-same-server*, *one-host-has-both-secrets*, *two-people-open-two-backups* and *move-to-a-holders-operator*.

**How it showed.** With the defaults, one party could change or read a vote. The letters sent the check of a choice to the server that had served the voting page. A town could share a host or a provider with its holder, after a warning. The same two people could open both their backups. A replica could move to a spare host of its holder's operator.

**Cause.** Each rule stood in a guide, and no command held anybody to it. No manifest said who runs an office.

**Fix.** One rule: the commands refuse each of these, unless the manifest waives that safeguard by name. `Manifest.Demands` is the one place that says whether a safeguard holds. Manifest 7 has the waivers and the operators, and entry 4 has the providers.

| Option | Why not |
| --- | --- |
| Have `freeze` demand a second page even if the plan names no first | It cannot compare hosts then, and a vote without browsers needs none. `letters print` is the first to know the page, so it checks too, and takes the second address. The safe way thus stays open after the freeze, and only the waiver must come before |
| Name in each entry all who may open its backup | A town that had named nobody could make no backup at all after the freeze. A lost town is worse than the slip that this would catch |
| Record the new operator in the amendment | That needs a new version of amendments in servers, pages and both recounts, to catch two offices that both move to one new operator |

**What is left.** Two backups that are made in different folders, for people whom the manifest does not name, are not compared. Nor are two moves. No program can tell that two names are one machine, or that two keys are one person's.

**Cost.** A plan, an inventory or a backup that 0.11.0 took may be refused, and the changelog has the steps. The layout that best outlasts a provider's failure, with each office at three of them, needs a waiver. A manifest grows by four bytes and its operator's name for each office.

**Tests.** `setup.TestFreezeRefusesEachRiskThatThePlanDoesNotWaive`, `TestNoLetterSendsTheCheckToTheVotingPagesHost`, `TestNoTwoPeopleOpenTheBackupsOfATownAndItsHolder` and `TestNoMovePutsATownWithItsHoldersOperator`. All fail if `Demands` returns false.

## An entry kept its first providers

A model that had not written the fix changed the inventory's providers after the keys were made, and repeated `deploy keys`. A shared provider then passed with no waiver, and a mended inventory stayed refused, since only a new entry got its providers. Each `deploy keys` now writes them into the entry (`setup.NameProviders`), which changes no key. An inventory that changes after the last `deploy keys` is still not held against the waiver. `inventory.TestAnEntryHasTheProvidersOfTheLatestInventory` shows it.
