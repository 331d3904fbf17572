# An audit's downloads cut each other off

**Found by** a model that had not written the code.

**How it showed.** On 2 Mbit/s, an audit of twelve towns called most of them unreachable.

**Cause.** Both ends wanted 100 kB a second of each answer, and the audit reads offices side by side.

**Fix.** The server's side is in [another entry](thin-line-cannot-verify.md). The client now wants 2 kB a second of all its exchanges together. It asks the kernel what has moved, since a read ends only with a whole TLS record. While some exchanges are slowly getting through, the others may stand still for a minute.

**Cost.** A lying replica can keep a reader for as long as its longest answer takes at that rate.

**Tests.** `remote.TestDownloadsThatShareTheThinnestLineAllEnd`.
