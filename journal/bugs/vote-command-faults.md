# Small faults of `vote`, `page` and `letters`

**Found by** models that read and ran the commands of 0.7.0.

**How it showed.** Choices stood in the list of processes for the whole wait. They could not stand on both sides of a flag. The first Ctrl-C at the prompt did nothing. With another vote's manifest `vote` never ended. The page's server logged a client's address when a handshake failed (`page-logs-voter-address`). `letters print --language` ignored a language that the plan lacks.

**Cause.** Each was a default that nobody had looked at: the parser's, the signal handler's, the retry's and net/http's.

**Fix.** On Linux the command overwrites its arguments as it starts, and `-` reads choices from standard input. They are gathered before parsing. The prompt watches for the signal. A majority that serves another vote ends the visit. The log drops addresses. The missing language is an error.

**Tests.** `TestVoteAsAProcess`, `TestVoteAndVerify`, `voter.TestAVoterGivesUpOnAnOfficeThatServesAnotherVote`, `web.TestTheLogNamesNoClient` and the letters' test.
