# A parent that had missed an extension recorded its running province as failed

**Found by** a model that had not written the code, on separate processes.

**How it showed.** A province and its town were cut off from the top, and extended by over two overtimes. Just after the new closing time the top's officials declared the province as failed, and 26 to 20 became 0 to 20.

**Cause.** By the closing time that the top knew, the seal was overdue, so it passed over the objection. Only a town's answer brought the missing notice.

**Fix.** Whoever asks for a town's end says which closing time it knows. A holder or town that knows a later one shows that, and gives no end.

**Cost.** Eight bytes in a question, and one more round after a missed extension.

**Tests.** `TestAParentThatHasMissedAnExtensionHearsItsProvince` failed before. The script now passes.
