# A corrected manifest undid every order

**Found by** a check that followed the manual on real processes, which a model ran on 0.7.0.

**How it showed.** Clerks cancelled three letters before the opening, and the organiser then mended a typing error. The paper voter voted online too, and so did the dead.

**Cause.** `init` allowed a correction until the opening, because orders were thought to begin there. Replicas take them from their first start, and a corrected manifest has an empty log.

**Fix.** A roll has one record that decides between the two, under a lock: the `roll.served` that `roll import` makes, in the place where it made it. A correction says that it is one, by its version, and `init` needs that record's word for it. An office takes no cancellation before the opening unless its sender has pinned the roll there. A copy of the record shows what was decided, and a missing one allows nothing. A line of 0.7.0 counts as pinned.

It costs a manifest version, a step (`roll confirm`) for a correction wherever `init` has only a copy, and early cancellations anywhere but in that folder. A roll that 0.7.0 drew cannot be corrected.

**Test.** `setup.TestNoCorrectionFollowsACancellationWhateverIsCopied`, `TestARollsHomeDecides`, `TestARecordOfVersion1MayHideACancellation`, `simulation.TestACancellationWaitsForTheOpeningUnlessItsRollIsPinned`, `referendum.TestASmallFederationNeedsNoTree`.

**Three fixes were broken** by checks of them, which a model ran. All kept the record where `init` had run, and took a missing one for a roll that had never served. So a correction passed with a copy of the roll, on a second machine, with the files in a replica's directory, and for a village that moved to another box. Each patch added a case. `init` could not be strict while a correction looked like a first manifest. The checks also found a cancellation noted on the wrong roll of a shared box, one under a manifest that was known to be replaced, and 0.7.0's lines read as "nothing cancelled".

**What we dropped.** Carrying the orders over needs two officials to sign each again. Refusing every order before the opening leaves a dead resident's letter good at the opening. Having `init` ask the old replicas fails when they are stopped, and an order can come after it has asked.

**Since then** this fix and its tests have given way to [one rule](corrections-past-the-record.md): a roll serves one manifest.
