# Leads about bad input and sizes

**Found by** models that had not written the code.

| Fixed | Test, which fails without the fix | Cost |
| --- | --- | --- |
| Unfinished heads of 5,000 short lines took a replica to 1.8 GB, twice what one long line did. It now stops reading after 200 lines | `TestAHeadOfManyShortLinesIsRefusedAndSuchABodyIsNot` | None. Long lines still take the 0.9 GB |
| A refusal quoted a cause of any length | `TestARefusalDoesNotRepeatALongCause` | None |

Others were ended with [unfinished posts](unfinished-posts-shut-out-officials.md), [Raft's repeated probe](refill-stalls-a-returning-replica.md) and [repeated closings](mixing-floods-a-thin-uplink.md). A parent now also keeps files for its children's links.

| Left | Why |
| --- | --- |
| A damaged copy of a known amendment is answered with 200 | The answer is true, since the server has that amendment. Nothing changes |
| Residents of another class can feign a blackout | They show a real one just as well. It is *three-voters-feign-a-blackout* |
| Mixing and `extend` failed with 32 long questions, five replicas and 16 replaced officials on four cores; a full line was taken for one that loses long packets | Not run again since mixing got its window |
| `list` before the seal is slow | Not tried. Its answer is right |

A holder's disk has [its own entry](holder-is-asked-for-too-little-disk.md).
