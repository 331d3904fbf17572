# A failed host's few ballots were opened in a void vote

**Found by** a model that had not written the code, on real processes.

**How it showed.** One town was withdrawn, and a failed town had mixed its ballots with a neighbour's. The district published their joint count of 19 to 0, below the floor, although the vote was void whatever they held.

**Cause.** To weigh mixed ballots, the judge supposes that the host has received them all. The guest's thus came off the failed host's missing voters, and an outcome seemed possible. Taking a first joint count had just widened that from recounts.

**Fix.** Only the host's own ballots count as received there, in the second verifier too.

**Test.** `TestAFailedHostOpensNoBallotsOfAVoidVote`, which failed for 14 leads, one for each of the guest's ballots. The second verifier's part has no test of its own.

**Cost.** None.
