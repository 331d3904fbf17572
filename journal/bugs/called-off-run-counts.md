# A lying leader can count a run that it has called off

**Found by** a model that wrote lying servers for the simulator (`called-off-run-counts`).

**What is fixed.** The device repeated the leader's word as a fact. `vote` said "That shuffle gave you no token, and cost you nothing", and the page that it "did not work out". Both now say only what the device knows: the shuffle gave no receipt, it is trying again, and just one of the tries can count. The wallet never believed the word, and calls such a ballot "not known".

**The attempt.** In [this patch](called-off-run-counts.patch) a device takes no notice of an unconfirmed void. The marked test then passed. But the leader has other ways to say the same. It asked all 40 voters to join again, as an honest leader asks those who were too slow, and the run counted just as before. A void that a second replica must sign would fail in the same way, since the liar need not send one.

**Why the rest cannot be fixed.** A run's entry can be in the followers' logs while its leader is cut off from the voters. The next leader must then count it, since it may already have given receipts. A voter whose leader has crashed before writing the entry sees the same silence, and must try again. So a device has to try again while its first ballot may still count, whatever anybody tells it. A change of mind could overrule that ballot only if the office could cancel a token by its voter's name, and no office may know whose a token is.

**What the voter loses.** The ballot that counts is one that she cast, it counts once, and she gets its receipt. If she chose again meanwhile, she is told that her earlier choice stands.

## The check

A model that had not written the argument has checked it, and the bug is now listed as a limit. One step is too strong. A second try needs a majority anyway, so a device could wait until that majority has logged what became of the first run. But a liar would then log that the run counts, and the voter would end just where she does now, after one more round trip in every honest rerun. `TestARunThatWasCalledOffCountsOnceAndGivesItsReceipts` tests what holds.
