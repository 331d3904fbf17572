# Two limits before a join were not the documented ones

**Found by** a model that tested 0.7.0's limits on separate processes.

**How it showed.** 2,000 clients with no credential each began a first frame of 200 KiB, and took a replica from 29 to 541 MB. And a voter whose join came after 12 s had been hung up on, though it has 15.

**Cause.** A WebSocket had the limit of an answer from the start, and kept the deadline of its handshake.

**Fix.** A frame may have 512 bytes until the node has answered the join with something other than a refusal. To raise the limit when the first frame has been read was not enough: any two bytes would have bought it.
The deadline is renewed when the WebSocket opens. Neither costs anything.

**Tests.** `TestOnlyAVoterWhoseJoinIsAnsweredMaySendALargeFrame`, `TestAJoinHasLongerThanAHandshake`.
