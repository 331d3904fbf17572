# Forks: strict quorums, and proofs that each follower checks

Two marked tests lost saved ballots. In *short-fork* a leader showed its followers different logs, and had the one without a run sealed. In *witness-office-restored-too* an entry rested on one witness office, which was then restored.
Only the leader applied the rule, a note named no content, and two quorums of witnesses need not meet. [keepers.md](keepers.md) has the design that was the start, and the [package's README](../internal/node/keeping/README.md) the rule as built.

## Where the proofs live

The design stored a claim's certificate as a new record in the log and in each copy, and sent it in appends and in answers to probes. Working through a follower that catches up showed two holes.

- **A voter cannot tell whether a longer log extends its own.** It has one hash of that log, and none of the entries between. Neither can a keeper that gets entries in batches.
- **A follower that has missed a change of list needs the certificate of that change,** and one that has missed several terms needs each claim's. The latest certificate is not enough.

| option | verdict |
| --- | --- |
| Send a digest of each missing entry with a request for a vote | Not built. Its size has no bound, and it travels on the urgent link |
| Keep old certificates beside the log | Not built. The log, the copy, both kinds of fetching and the refilling would each need a new record |
| Voters and keepers sign where their **own** logs end. The proof goes into the term's first entry, and each list has the certificate of the one before | Taken. Whoever gets the entries checks that they cover those ends. No file or transfer changes, and a keeper checks nothing new of a claim |

Raft begins a term with an empty entry and never reads an entry's data, so the mandate is filled in as the entry leaves Raft.
Raft also takes two entries with one position for the same. So an append names the hash that it follows, and a follower that must replace such an entry first has Raft replace it by a dummy.

**Dropping entries was the subtle part.** A liar can send an entry of an old term that conflicts with one which all replicas have signed. If the follower dropped its own, its next vote would no longer name it.
Remembering the furthest head ever held is safe, but stalls an honest office whose leader dies halfway through a long repair. So the other log's entries wait in memory until they reach a later term, and a log's end never goes back.

A light certificate has the leader's signature under a purpose of its own. Its acknowledgement would not do, since a follower can have all three acknowledgements before any keeper holds the entry.

## Going on after a lie

Safety came first, and then one lie could stop an office for good, which loses its ballots as surely. `TestLyingLeaderForksNothing` showed it when each log went to half of the keepers.
The chain that has counted may be the shorter one. Raft then refuses its candidate, and the keepers call it behind.

| change | without it |
| --- | --- |
| Replicas that know of a fork vote regardless of length, and a candidate without a mandate gives way after 3 s | Only the longer chain stands |
| A mandate needs keepers that *meet* every strict quorum, and need not be one | Two keeper offices with a chain each elect nobody |
| A voter's own chain is excused if a majority has signed the other. Only the longer side can see that, so its vote says so | The two honest replicas are no majority for either chain |
| It is also excused by a reading, if a covered voter did not lead the forked term | The same, when no keeper has either chain |
| A candidate learns of a fork from a vote | Seed 6 of `TestStormWithALyingLeader` stalls, the only one of the first 400 |
| A report on a claim also gives the copy's head at the candidate's last list | During a change of list, each side's keepers can be a quorum by one of the two lists, and block the other side |
| A waiting branch belongs to its sender | An impostor's entries pass for the next leader's, and a follower never catches up. That was three of about 5,000 storms. The first guess, a late append, was wrong |

With five replicas the reading at first needed two such voters, so that a second liar could not be the one. But one leader that gave its four followers four logs then stopped them for good, as seed 5783 did.
One voter is now enough, so the rule holds against one liar, however many replicas an office has.

## The quorums

A quorum must now be one by each of the last two lists. The old form, with those out in either and those out in both, could never take back the second of two keepers while a replica is missing.
The model of recovery now calls the rule. With two sound keepers it no longer needed fences, since strict quorums meet. It needs them again with a third keeper that forgets, and holds in 2.4 and 2.9 million states.

**One stall was needless.** With one keeper office there is no strict reading. After a power cut, a replica without an uplink answered its peers and could not recover, and they held 96 elections in vain (village close 176).
They had heard every peer, so a light reading is enough for them.

The three stalls of the README stay. The design's model loses an entry when any is lifted, and no other way was tried. The wait for a dark keeper now ends by an order, or when it is rebuilt empty and everybody answers.
`replica.TestStorm` still excuses that wait where an office had no time to leave out dead keepers.

## Cost

`BenchmarkEntry` has three replicas and twelve keepers in one process, without disks or network. Its shared memo was taken out here, so that each replica checks its own signatures. These are three alternating runs of 400 entries on a busy machine, in µs an entry.

| after | all replicas | one replica down |
| --- | --- | --- |
| e81d3554 | 1,305, 1,546, 1,584 | 1,257, 1,443, 1,447 |
| The chain, and heads in notes | 1,483, 1,501, 1,561 | 1,434, 1,452, 1,562 |
| The strict quorums | 1,625, 1,680, 1,686 | 1,499, 1,519, 1,607 |
| The copy, sent to a quorum first | 480, 715, 767 | 784, 1,058, 1,097 |
| Certificates | 728, 874, 879 | 1,319, 1,750, 1,775 |

So an entry costs about 45% less than before, and about 20% more while a replica is down. A follower checks one signature for a light certificate, since the link vouches for its leader. For a strict one it checks six.
The chain runs at 455 MB/s (`BenchmarkExtend`), in the turn. That is 0.3 ms for a run, and by calculation 60 ms for the largest entry and 3 s to load a million ballots.

`checks/calm` ran once on each of e81d3554 and 6d1c0485, on four cores. Its servers took 12.0 and 8.9 ms of CPU a voter. The second also has other changes, so that need not be the keepers' gain alone.
