# Behind a queue, a door let in more voters as more were waiting, and too few in a village

**Found by** a model that had not written the code, from the packets of the power cut. The village was listed as *queue-from-another-cause-shuts-all-doors*.

**How it showed.** A returned machine gave 6,500 of its 9,000 packets a second to voters whom its replicas could not serve yet. Later it still gave them a quarter, with its doors as shut as they could be. On twelve machines, the two with full links accepted 1,100 dials a second, against 630 in the calm.

**Cause.** A queue let a *share* of the dials pass, and at least one in 32. A share grows with the crowd. It also went back to all dials the moment that the queue had gone, and a new process began with all. For a village, one dial in 32 is a wait of half a minute for no gain.

**Fix.** A queue now sets a *rate*. It is a part of the door's usual dials, and at least one a second and one more for each 10,000 residents. The rate may only double each second. A new process takes 20 dials a second until it has a leader, for up to 10 s (`gate/queued.go`).

**What failed on the way.** At first a new process kept to the least rate, took its peers' dials for a crowd, and always reopened by degrees. CI found that: in `faults/stale-line-note` two doors on an idle machine let voters trickle in for 4 s, and 91% were served in place of 98%. Now a door whose link has never shown a queue opens at once. Four runs then served 96 to 99%.

**Cost.** After a long queue, a door with a crowd takes about 6 s to open fully. A door that restarts while over 20 voters a second dial it drops some of those, which near last call delays the close by a way back. A large office whose doors all have a lasting queue from another cause still lets in too few.

**Tests.** `gate.TestAVillageVotesBehindAQueueThatHasAnotherCause`, `TestNoMoreDialsPassAQueueBecauseMoreAreWaiting`, `TestACrowdIsLetInLittleByLittleOnceTheQueueHasGone` and `TestACrowdIsKeptOutUntilANewProcessCanServeIt`. `TestADoorWhoseLinkHasRoomOpensAsSoonAsItsReplicaServes` and `TestThePeersThatDialANewProcessAreNoCrowd` hold the correction. Two older tests were [replaced](../promises.md).
