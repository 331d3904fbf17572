# A liar could write a mandate of an earlier release

**Found by** a model that had not written the code. It is one of the ways to [a fork beside an old disk](../liar-beside-an-old-disk.md).

**How it showed.** In a vote under manifest 5, or under manifest 6 with two or four keepers, a liar began a term without the keepers' reports. With one restored peer it then replaced an entry that had counted.

**Cause.** Earlier releases stored such mandates and lists, and a replica must be able to copy their logs. Nothing told a stored one from one that a liar had just made.

**Fix.** A vote now signs one more byte, and has a bit that says so. A term is *early* if no vote in its mandate does. Only the proofs of an early term may lack reports. Every mandate has an honest replica's vote, so a liar cannot make a new term early.
It could have kept votes from before the upgrade. So no replica acknowledges an entry of an early term. That costs an honest office nothing, since an upgrade ends its leader's process.

An earlier attempt had replicas add 2⁵² to their term. That let one liar stop an office for good, and was later taken out.

**Tests.** `TestLiarForksNothingByAMandateWithoutReports`, of which three cases were marked, `TestLiarMakesNothingCountInATermOfAnEarlierRelease`, `TestNoVotePassesForOneOfAnEarlierRelease`, and two planted bugs.

**Cost.** No vote is longer. Release 0.11.0 cannot copy a term that this one has begun. Entries that a liar kept from the keepers before the upgrade are not protected.
