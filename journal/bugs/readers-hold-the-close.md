# Readers of a seal shut voters out

**Found by** a model that tested 0.7.0 under load, as separate processes.

**How it showed.** 500 readers a replica fetched one question's seal on kept connections, within every share. Voters for another question waited in the lobby or were turned away, and its total came 31 to 44 s late.

**Cause.** Only bulk requests queued. All others counted as work in progress, which goes before newcomers.

**Fix.** While the processors are behind, every request but an official's or a replica's passes a turnstile, one each millisecond, and waits there a second at most. Those who wait are not runnable, so the lobby moves again.
To stop them altogether would starve voters, who read too.

From the same reading: at a parent, requests that waited for a seal counted against the voters' window, and could shut its lobby. They no longer do.

**Cost.** A reader waits up to 1 s more at a busy replica. Each new connection costs one more system call.

**Tests.** `TestReadersOnKeptConnectionsWaitWhileTheProcessorsAreBehindAndOfficialsDoNot`, `TestABusyTurnstileLetsOneThroughAtATimeAndKeepsNobodyLong`, `TestThoseWhoWaitForAParentsSealDoNotFillItsWindow`.
