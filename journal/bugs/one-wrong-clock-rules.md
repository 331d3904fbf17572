# One wrong clock, or late messages, set the office's time

**Found by** models that ran real processes with wrong clocks and delayed packets.

**How it showed.** After a restart with one replica missing, a fast clock closed a vote of 40 s after 8 s. A slow one kept a town open past its hard stop, and held up a parent. With no wrong clock, messages that came 3 s late let a run begin after the hard stop.

**Cause.** Two clocks that differ do not say which is right. A town's log marked slow clocks, and a new leader believed whichever was left, however old or false the mark. Any earlier reading of the time bypassed the marks, and parents had none.
A peer's clock was read without the time that its message had taken.

**Fix.** The marks are gone. Witnesses answer with their time of day, and what most of their offices have reached decides, within the range of the office's own clocks. Every leader has just heard them.
Messages between replicas echo the receiver's steady clock, which bounds how late each can be. A reading goes back only if lateness cannot explain it. That adds 16 bytes to a message.
The phases in a replica's status went by its own clock too, and now go by the office's.

**Tests.** `TestOneFastClockDoesNotCallAParentClosed`, `replica.TestWitnessesSayWhichOfTwoClocksIsRight` and `replica.TestLateMessagesDoNotSetTheClockBack`.
