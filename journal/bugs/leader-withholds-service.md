# A lying leader can serve nobody, and then close

This is *leader-withholds-service*, and it is still open. [Earlier attempts](leads-of-liars.md) tried to unseat the liar. These two only have the followers withhold their seconds until the hard stop, which would give the operator the overtime to switch the liar off. A model built both and ran them in the simulator.

Their test has 40 punctual voters, and kills the leader a minute after the closing time. One liar ignores all joins. Another invites each voter and ignores her ballots. The honest evenings are the 500 that `TestRandomClose` and `TestRandomVillageClose` play for the seeds 1 to 100.

| A follower gives no second while | Served under the first liar | Under the second | Honest evenings that end later |
| --- | --- | --- | --- |
| It always gives one, as today | 0 | 0 | |
| [Its book or its log has an unserved join](no-second-while-joins-are-unserved.patch) | 40 | 40 | 145, by 150 s in the median and 601 s at most. One fails the test's checks |
| [A voter who has been offered nothing still asks at its own door](no-second-while-voters-plead.patch) | 40 | 0 | None |

**Why the first lost.** A voter who has left for good has an unserved join too, and a book cannot tell her from one whom the leader ignores. One such voter holds her town, and so every total, until the hard stop.

**Why the second lost.** A liar gets round it by inviting everybody. And it gives any one voter the power that [takes three today](../../docs/known-issues.md#stalls-that-take-a-liar), in a busy town too. She joins at both followers' doors every few seconds, and sends a frame for which the door hangs up. In the patch's `TestOneVoterCannotHaveTheSecondsWithheld` the town then has no seal a minute after the closing time. That test passes without the patch. Those two doors could forget a voter who misbehaves, but the second liar would remain. To stop that one, a door would have to object for a voter who has answered, and it does not check her answer.

**A wrong measurement.** At first the first attempt seemed to delay 2 of 500. We had compared the seals' times of closing. That is when the leader decided, and not when it got its seconds. The table has the time at which the town has sealed and every voter has her answer.

**What was not built.** A follower could take a punctual voter's lodgement itself, check it, and carry it in its second, as it now carries her join. The close would then count her whatever the leader does, and nobody would wait for a voter who has left. That changes the second, the close's entry and the voter's client.
