# Sheets multiplied their connections on a slow line

**Found by** a model that had not written the code, in the logs of a power cut on many machines, where over a hundred posts failed.

**Cause.** Each sheet was posted whatever had become of the earlier ones, so a slow line got four handshakes a second. A post also failed if the billboard had just closed the idle connection.

**Fix.** A replica has at most two posts under way, and repeats one on a fresh connection.

**Cost.** A billboard that takes over half a second to answer gets fewer sheets.

**Tests.** `server.TestASlowBillboardGetsFewerSheets` and `server.TestASheetIsPostedAgainIfTheBillboardClosesAnIdleConnection`.
