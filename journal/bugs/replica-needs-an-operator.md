# A replica had to be restarted by hand, or could not be stopped

**Found by** models that ran storms, and tried the operator's manual on real processes.

| how it showed | cause | fix | test in `internal/server` |
| --- | --- | --- | --- |
| After its clock was set back between two starts, a replica exited once | Its dead predecessor had the higher tenure, as a twin that has come and gone would. It cannot tell the two apart, and must recover anew | `serve` opens it again by itself. Its voters change doors | `TestAnOutdatedReplicaStartsAnewByItself` |
| Or it took its predecessor for a twin, and fell silent for good (seed 30091109 of `replica.TestStorm`) | A peer had heard the dead process lately | Only a peer that has admitted it is believed, or any after 2 s | `replica.TestPredecessorWithAFastClockDoesNotPassForATwin` |
| One whose machine got a new address took no voters | It looked its name up once | It does so every 5 s, and adds a socket | `TestAReplicaListensOnAnAddressThatItsNameComesToHave` |
| While a read hung, SIGTERM did nothing | The stop waited for the turn | It gives up after 12 s | `TestAReplicaStopsThoughAReadHangsInATurn` |
| A replacement waited 5 to 10 s for its peers' answers, and then deposed the leader | They went to the dead machine's bulk connection | A call from a new process ends both of the old one's connections | `transport.TestACallFromASuccessorEndsTheBulkConnectionToo` |
