# `cancel --list` could not take a shared box's list

**Found by** a model that tried to break [the rule that a roll serves one manifest](corrections-past-the-record.md), on real processes. `list` needs every poll book of a box, and `cancel --list` takes one, so it refused the whole list. Where two places used the same ids, it cancelled a town's resident in place of a villager with the same family name.

**Cause.** The list did not say whose ids it had.

**Fix.** With several poll books, `list` adds the column `poll_book`. `cancel --list` takes the lines of its own, says how many it has passed over, and fails if none is left. A path can mean another book at another desk, so these lines need the whole name to fit.

**Test.** `referendum.TestAListOfASharedBoxCancelsInEachPollBookOnlyItsOwn`.
