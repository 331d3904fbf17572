# A ring is answered where no dial passes, and the town closes on its voters (rank 1)

This is the script of `tcore-ring-answers-through-a-dead-path` with a limit of 56 bytes. That filter drops data and a dial's SYN, and passes a bare FIN and its acknowledgement.

The town logs "a rush ended with stopped packets", rings back, and gets 32 answers. No dial reaches a door, so none is seen to fail. It closes on time with **no mark. 105 punctual voters who stayed lose their votes, and two are listed.** With `CONTROL=1` all packets are dropped, and the town waits and counts all 385. So does 0.11.0 under the filter, so this is a regression.

Cause: `line/ringback.go` takes an answered FIN to show that a dial would reach a door. Anything that admits no new connection breaks that. The journal names the case under *outage-without-a-trace*.
