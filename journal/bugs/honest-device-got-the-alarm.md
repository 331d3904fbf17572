# An honest device got the alarm of the second device

**Found by** a model that had not written the code, in Chromium on real servers.

**How it showed.** A voter destroyed her first check code, as the guide says, voted on a later question, and checked with the new code. The page said that her device had cheated. So it did for a housemate's check code.

**Cause.** A ballot that the check code does not give was always an alarm. But an honest ballot of another visit looks just like a cheat's.

**Fix.** The page marks such a ballot as not checked, and asks whether her device showed this very check code when she answered that question. The alarm comes on her word. A rule that excused ballots of other visits by their times was rejected, since a cheating device chooses those times.

**Cost.** A voter whose device has cheated presses one more button before the alarm.

**What is left.** `check-choice` asks nothing. It still reports such a ballot as an alarm, and needs the check code of every visit.

**Test.** The shards "a later question" and "a second device" of `page.TestBrowser`.
