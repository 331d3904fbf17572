# After a failover an office dropped dials until its hard stop

**Found by** a model that had not written the code, in [one of three runs at full size](../full-size.md). We cannot prove that that run had this cause.

**On one machine.** An office of 200,000 gets 200 voters a second for 90 s, of whom 90% are browsers. At 25 s its leader is killed for 10 s, and a follower is paused for 5 s. The rehearsal has a network namespace with an MTU of 1500, and nftables drops what is over `17500/second burst 1500 packets`. The calm load takes about 70% of that.

| Served a second, in each 10 s from 20 s on | | | | | | | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 99 | 94 | 165 | 139 | 87 | 67 | 97 |
| Now | 99 | 172 | 229 | 258 | 211 | 209 | 185 |

A link that was limited in bytes, behind a long queue, recovered before too.

**Cause.** The pile-up fills the link, and lost packets void runs and joins. Their voters come again, which keeps it full. The window did not end that, since the few who were served quickly kept it wide.

**Fix.** [The brake](../brake.md), which has the cost. It also ends *window-overfills-a-lossy-link*.

**Tests.** `TestAnOfficeWithRoomRecoversFromThePileUpOfAFailover`, `TestThreeTimesCapacityIsServedNearCapacityAndTheGateOpensAgain` on the model of 0.8.0, and `TestWhatAFloodOfDialsLeavesOfTheNetworkIsUsed`. Each fails without the brake.

**What is left.** With 240 voters a second, which is 83% of the packets, and a burst of 600, the office served about 90 a second before, and 140 now on a busier machine. So it still did not recover (*nearly-full-network-stays-jammed*). The dropped dials alone then take a quarter of the network.

That is *dials-fill-the-links* at work. No gate can pass its test: the dials that it must drop leave room for 227 of 400 a second. For 80% a refused voter could send 8 packets in all. A browser's kernel repeats a dial each second, and one dial at each of two doors, with time for a slow line, takes 9.

**A further attempt.** In the model the jam begins in the outage, when the gate lets in 5,000 although nobody leaves. We built a brake that comes on once nobody has been served for 0.8 s with over 256 in hand, at 1.2 times the load that was lately served well.
With it the marked test passes, and no other of the model fails. On real processes, at 240 a second, the office then served 150 to 210 a second, which is better, but it did not catch up.
Beside it on the same cores, one without it fell to none. Both had the change of [slow devices](slow-devices-pass-for-a-full-network.md), which may have caused that.
It was not kept, since it would also act in any slow failover and between long batches, and no scenario was run with it. It is worth going on with.
