# Checking the towns of a shared box

## The problem

Several towns can share one ballot box, and each makes its own paper return. The office holds each return to that town's paper voters, but an audit could check only their sum (*shared-box-audited-as-a-sum*). The public roll must not say where a key's resident lives, because the keys that voted are public, and in a hamlet that shows who has voted.

## The options

| Option | What it shows | Verdict |
| --- | --- | --- |
| Merkle proofs into each town's own roll | 98% of a hamlet's other keys, [in a trial](bugs/archive-passed-with-an-older-total.md) | Failed |
| The same with salted leaves, as [a checker proposed](what-an-archive-cannot-show.md) | The town of every paper voter's key. That narrows down the other keys too, and tells who of a hamlet took paper, and when | Not built. It also changes the rolls that towns hand in |
| **A commitment to each key's town, of which only the sum is opened** | Each town's number of paper voters, which its return states anyway | Chosen |

We had taken a proof without knowledge for a large piece of work. It is one addition of points for each paper voter, because the audit already knows which keys voted on paper. [formats.md](../docs/formats.md#the-split-of-a-shared-box) has the equations.

## Where the blinding comes from

A random secret would have to go from `freeze` to every replica, into the backups, and through each rebuild. Instead it is a hash of all keys with their towns, which `freeze` and the replicas already have. No file that officials handle changes.

To guess that hash takes the town of every key. The manifest has always had the root of each town's own roll, against which one town's keys can be guessed by themselves, so the commitments give a guesser nothing new. That older test is feasible for a very small place: one with three keys in all, in a box of 1,000, has 1.7·10⁸ candidates.

## Who is trusted

`freeze` makes the commitments from the rolls that the towns handed in, and `init` refuses a manifest whose commitments are not those. So a false split takes a lying organiser as well as a lying office.

Nobody signs a split, since it proves itself. But a download does not recount, so one lying replica could have put a false one in an archive. The download keeps the one that most replicas show.

An office could show no split, to be checked only as a sum. So the audit is incomplete without one, as soon as the result has a return of that box.

## What it costs

The manifest has 32 more bytes for each shared box. An archive has 32 more for each key of such a box, and about 50 for each of its questions. `freeze`, `init` and each replica that is asked make one multiplication for each key, once. No voter waits for any of it.

**Tests.** `audit/shared_box_test.go`, whose archives the second recount judges too, `federation/split_test.go`, and `TestPaper` on real processes.

## A check by a model that had not written the change

We found no way to prove a false split. The counts are too small to wrap around, and the office and both recounts take the same keys as paper voters. A withdrawn vote in the simulator showed its split as soon as its seal. An office that shows no late orders does escape the check, as it escapes that of its whole register, and two notes then say so.

**A tiny hamlet's keys can be guessed** (*tiny-hamlet-is-guessed*). The guess must cover its residents and its reserve, which has five keys by default. These are the candidates if the host town has five spare keys, or ten in the last row:

| Residents of the hamlet | Of the whole box | Candidates |
| --- | --- | --- |
| 3 | 100 | 4·10⁷ |
| 5 | 100 | 2·10¹⁰ |
| 10 | 100 | 4·10¹⁵ |
| 3 | 1,000 | 5·10¹¹ |

A salt in `JoinedRoots` alone would not help. In a box of two towns, a guess of the hamlet gives the town of every key, and so the blinding, which the commitments confirm. The marked test finds the keys by either way.

A fix exists, and was not built. It needs a secret that the public does not have, and everything in a handed-in roll is published or can be guessed. So `roll import` must draw a salt into the roll's label, and the replicas' file of towns and their backups must carry a hash of those salts. The hard part is that the roots also keep a roll from serving two manifests. Each holder's record notes the roots that a manifest shows. It would no longer know a roll that is salted in one manifest and stands by itself in the next, or was used under manifest 5. That guard prevents second votes, so we did not change it in haste.
