# A town that had not heard of a replacement took the old key's orders

**Found by** the model that wrote boards. It was filed as the trust assumption *replaced-official-has-help*.

**How it showed.** A province replaced an official while its town was off or cut off. The town then carried out the old key's cancellation.

**Cause.** The town took silence to mean that nobody was replaced.

**Fix.** Before each order or return of its parent's officials, a town's leader asks its keepers, of which the parent is one. It waits for the parent's majority, or after half a second goes by whoever has answered. A board that any of them shows enters the log first.

**Tests.** `TestAnOfficeThatHasNotHeardOfAReplacementTakesNoOrderOfTheOldKey`, its twin for a return, and `TestATownHearsOfAReplacementFromItsKeepersWhileItsParentIsDown` fail without the question.

**What failed.** To wait for the parent itself was built, and ends the bug wholly. But then a town cannot be extended while its parent is down, which costs votes with no thief at all. `TestAParentThatHasMissedAnExtensionAsksTheTown` and one more test of extensions failed.

**Cost.** Each such order takes one more round trip and about 20 small messages, or half a second while the parent is down.

**Still open.** The old key counts if the parent fails before any of the town's keepers has heard, or if the town's leader lies. `replace-official` names the offices that have not confirmed.
