# The next vote could take the servers of an extended one

**Found by** a model that had not written the code, on real processes.

**How it showed.** A vote was extended by a day. `freeze --follows` accepted a vote that opened an hour later on the same addresses.

**Cause.** `Sequel.CheckServersFree` went by the manifest's closing times.

**Fix.** `freeze` asks every office of a question that has no total for its closing times, and takes the latest. So a parent tells of an extension at a town that is down.

**Cost.** One more round of statuses, only while a question has no total. An extension at one town counts for all addresses.

**What is left.** Given an archive, or if no office that knows answers, `freeze` has only the planned times. It compares the frozen addresses, and not those of amendments.

**Tests.** `setup.TestAnExtendedQuestionKeepsItsServers` and `correction.TestTheOfficeAboveTellsOfAnExtensionAtASilentTown`.
