# An extended town could be recorded as failed while it was open

**How it showed.** The known issue *extended-town-cut-off*. A town that had an extension, and was cut off from its parent, went on giving receipts. The parent went by the old closing time, took a declaration, and no total counted those ballots.

**Cause.** The town and the office above it decided without asking anybody in common.

**Options.**

| Way | Why, or why not |
| --- | --- |
| The town waits for every office above | One outage at the top would take the extension from every town. This is why the bug was first left open |
| The town logs the extension at once, and serves it only once holders have it | It keeps the box from closing while they are away. But each door would need a third state between open and closed, for each lane, and would forget it in a restart |
| **The holders log it first** | Chosen. An extension in the town's log is then always in force, and the line and the doors do not change |

A declaration needs a majority of the same holders to log that no extension is running, for each town beneath the failed office. Holders lie a quarter, a half and three quarters of the way round the manifest, so an outage of one region among twelve leaves them up.

**Cost.**

- An extension needs two holders, and a round trip and a commit more. If the town closes in that moment, its holders keep its count closed until the ordered time.
- If a town and two of its holders are all gone, it cannot be recorded as failed until seven days after the closing time. `declare-failed` names them. A town's own word that it has closed is enough, so a sealed town holds up nothing.
- With one holder away, a close race can split the other two. Then neither side wins until the third is back, or the ordered time has passed.
- More offices may link with each other: a town, its holders and all above it. The links are made only when there is something to say.

**What remains.** Both checks are the leader's, like that of the closing time itself. A lying leader with the officials' signed order or declaration can skip its own.

**Wrong guesses.**

- A parent that is also a holder logged the end, and then let a late notice move its closing time. It refused both the extension and the declaration, which `TestANoticeThatCrossesADeclarationOrAClosingHasOneWinner` caught. It now leaves later notices to the other holders.
- The marked test still failed after the fix. It declared at 32 s, just as the extension ended, when a declaration is rightly taken. It now declares throughout the extension, at both levels.
- Every simulation passed, and `scenarios/checks/declare.json` then never got its second total. Real replicas link only with offices that they have business with, and the simulator has no such rule. The same rule could also stop holders from passing on their records of batches.

**Tests.** `simulation.TestATownThatIsCutOffFromItsParentIsNotRecordedAsFailedWhileItIsOpen`, `TestOfAnExtensionAndADeclarationOnlyOneWinsUnderAnyCut` with 90 races, `TestAnExtensionIsRefusedOnceTheHoldersHaveLetTheTownFail` and `TestWithoutHoldersADeclarationNeedsTheTownsOwnWordOrSevenDays`.
