# Limits that a valid manifest could pass

**Found by** models that tested and read 0.7.0. The status was shown on separate processes; the others came from reading and from the test below.

**How it showed.** A parent of 1,000 towns with 32 questions had a status of over 1 MiB, so `check` and `monitor` called it down.

**Cause.** Each limit was a round number, and nothing held it against what `freeze` accepts.

| What | Could be | Limit was | Now |
| --- | --- | --- | --- |
| A parent's status | 22 MB | 1 MiB | It follows from the office's children and questions |
| A request to a relay | 15 MB | 8 MiB | 48 MiB, as inside an office |
| A seal on a link | 10 MB | 8 MiB | 12 MiB, and all of an office's seals may wait at once |
| A chain of seals | 310 MB | 32 MiB | The upper seals are left out, and the client asks their offices |
| A parent's slots | 80 MB, if each declaration has all its officials' signatures | 32 MiB | It follows from the number of children |
| A door's notes of one turn | 52 MB | 48 MiB | They go in several messages |

**Cost.** A lying peer can make a replica allocate that much more for one message.

**Test.** `TestAllThatAManifestAllowsFitsItsLimit`. A door's notes are in `TestAllTheAnswersThatADoorHoldsReachTheLeaderInOrder`, and a voter's frames in `TestLargestFramesFitTheirLimits`.
