# `roll confirm` took a correction after the opening

**Found by** a check of the [rule for corrections](correction-undoes-orders.md) on real processes, which a model ran.

**How it showed.** A village shared a town's box. After the opening a clerk cancelled a letter for a paper ballot. The manifest was then corrected, `roll confirm` and `init` passed, and the resident voted online too.

**Cause.** From the opening on a cancellation needs no note in the roll's record, since the time is meant to rule out a correction. But a first manifest's `init` may run on a copy of the roll. The record then knows no manifest, and so no opening.

**Fix.** A correction lists each roll that served a first manifest, with that manifest's opening, which the organiser's record keeps. A record that knows no manifest refuses from then on.
A roll that was first frozen in a correction needs no entry, since its `init` needs the record's word. So a manifest is the same when it is frozen again.

It costs a correction 40 bytes for each roll. Version 5 of the manifest and version 2 of `.served` changed for it, before any release had them.

**Test.** `setup.TestAHomeThatNeverSawTheFirstManifestKnowsItsOpening`, and one of the layout in `verifier/test/formats.test.js`.

**What we dropped.** The correction's own opening will not do, since it may have been put off, and to forbid that would cost every town its letters. One time for all rolls would refuse the new roll that a late town is told to hand in. `roll confirm` for every first manifest would add a step to each vote, for the sake of the few that are corrected.

**Since then** this fix and its tests have given way to [one rule](corrections-past-the-record.md): a roll serves one manifest.
