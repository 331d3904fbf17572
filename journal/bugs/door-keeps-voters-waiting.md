# A lying door could keep its voters waiting for good

**Found by** a model's review of the protocol.

**How it showed.** A door passed on no join, and told its voters that they were in line. They waited for good, in no count. It could also show them a false gathering, ask them to join again for ever, or put them off for an hour with one refusal.

**Cause.** All that a waiting voter heard was one machine's word, and it believed that without limit.

**Fix.** The leader and a follower sign a [confirmation](../../docs/protocol.md#confirmations) of the joins in line, and a voter leaves a door that has none for 20 s (`line/confirm.go`, `voter/trust.go`).
It says how long the leader has had each join, so a door cannot repeat an old one. A voter also leaves a door whose refusals have put it off for 10 s.

| option | why not |
| --- | --- |
| Change doors every 20 s, and at last call | It brings a whole line's handshakes at the worst moment, and takes the voters of honest doors to the liar |
| Send the same join to a second door, which must call it reserved | If the two doors disagree, the voter cannot tell which lies |
| The leader's signature alone | A voter does not know who leads, so a follower could sign as the leader |
| Sign *queued* itself | It would wait for a follower, and doors take it as the leader's heartbeat. Released clients could not read it |

**Cost.** For each 32 voters who have waited over 2 s: a signature at each replica every 6 s, and up to 540 bytes to each of them. A gathering is shown one round trip between replicas later.

**What is left.** Twenty seconds can be too long (*door-delays-its-voters*), and the times that a voter is shown before it joins are still one door's word.

**Tests.** `TestADoorCannotKeepItsVotersOutOfTheLine`, `TestNoGatheringIsShownOnADoorsWord`, `TestNobodyLeavesAnHonestDoor`.
