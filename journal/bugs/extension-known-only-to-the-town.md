# An extension was known only to the town

**Found by** three models that tested 0.7.0 as separate processes. The holders' side was a limit that the journal had admitted.

**How it showed.** `declare-failed` wrote off a healthy town between the manifest's closing time and its extended one. The town then gave 40 receipts that no total counted, and the outcome flipped.
In the same hours, whoever had a town's secrets could get its holders to open its running count.

**Cause.** Orders went only to towns. Parents and holders went by the manifest.

**Fix.** Every office has a ledger of extensions in its log (`internal/node/extension`), and both guards ask that.

- `extend` tells the holders and all offices above, since a town that wants its own count would not. It fails unless those holders who are left could not warrant a count.
- The town and each parent pass the notice on, for when the officials cannot reach everybody.
- `declare-failed` also asks the office itself, a town's holders and all beneath a parent, and believes only a signed order. `extend` looks first whether the failure is recorded already.
- A leader counts a notice from the moment that it is offered, so of a notice and a closing or declaration that cross, the second is refused.

The other readers of the manifest's time were the list `<r>/signed`, which gave away the runs during an extension, and a parent's `phase`. Both use the ledger now, and `recover` asks the holders and the parent for theirs. The early handshake before a seal does not, which costs only a handshake.

**Not taken.** To have the holders log the order before the town may apply it. An extension is mostly ordered because something is down, so it must need nothing but the town.
And if the town then turned out to be closed, its count would wait for up to seven days. For the same reason a notice names one town, and is sent only once that town has the order.

**What remains.** If the officials reach the town but not its parent, `extend` fails and says so. Should the town then be cut off from the parent, and the officials reach neither it nor its holders, a declaration is taken, as for any office that is cut off ([since mended](extended-town-cut-off.md), in the way not taken here).
Run again after that, `declare-failed` at first denied the record, as a model found that tested the fix. It now reports a full slot whatever the office says.

**Cost.** A new kind of log entry and of message. An extended town that fails cannot be recorded so before its new time. `declare-failed` waits up to 2 s for a silent office.

**Tests.** `referendum.TestATownsExtensionHoldsUpTheDeclarationOfItsProvince`, `TestNoOfficeIsRecordedAsFailedDuringAnExtensionAtOrBeneathIt`, `TestAllOfAnOfficesSecretsGetNoCountDuringAnExtension`, `TestANoticeThatCrossesADeclarationOrAClosingHasOneWinner`, `TestHoldersAndThoseAboveAreToldOfTheOfficesThatTookAnExtension`.
