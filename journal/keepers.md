# Keepers: the rule as a core, and a design for the copy

Witnesses notice that an office was restored, but cannot give back what it lost. As *keepers* they would store an encrypted copy of its log.
The first part of this entry is the split that prepares for that. **The rest is a design: none of it is built, and none of it has run against Raft.**

## The split

The rule was spread over methods of `Replica` that also read the clock and stepped Raft. A reading was one expression of six terms, and one of an election's exits had [passed a fence](bugs/unanimous-election-passes-a-fence.md).
It is now the package [`witness`](../internal/node/witness/README.md).

| option | verdict |
| --- | --- |
| Move the files, and pass an interface to the replica | The clock stays inside, behind the predicates |
| A state machine that takes messages and returns messages | It would take in retries, timers and the witnesses' clocks, which are no part of the rule |
| Functions of bit sets, which the replica fills | Taken. Each use of time in a quorum was only a choice of witnesses, so a test's case is one line |

Nothing else was to change, so the simulator's digest of every event, with its time and bytes, was compared with e0fdd5b8. For the replica's tests, so were each machine's last status and its files `log` and `witness`.

| check | result |
| --- | --- |
| The replica's tests, with 800 seeds of `TestStorm` and 575 of `TestStormInEveryOffice` | All 1,902 runs are the same |
| Federations with voters: 30 seeds each of `TestStorm` and `TestStormWithRestores` | All are the same |
| `BenchmarkEntry`, median of three on a busy machine | 539 µs before and 548 µs after; 1,419 allocations and 1,383 |
| `BenchmarkIdleTurn`, likewise | 335 ns before and 350 ns after |

Two planted bugs had already escaped at e0fdd5b8, and each now has a test of its own.

- **A whole restart whose claim is held narrowly.** Its old test's claim is a fence, which now needs a reading anyway. That of `TestWholeRestartWaitsUntilItsClaimIsHeldWidely` is no fence.
- **A receipt before a majority's sync.** Three minutes of storms did not show it, and making all work uneven did not help. [Storms show it in under one seed in a hundred](promises.md#the-second-check-of-090), as in 0.8.0, probably because a receipt waits for other syncs too.
  `TestNoReceiptOvertakesASlowSync` delays only work that starts when a run's entry arrives, and catches it in 4 seeds of 40.

### What it showed

These come from reading the code. Each matters to the copy.

- **Only the leader applies the rule.** A follower believes Raft's commit index, and a note names a position and no content. That is all of `short-fork`.
- **A note's signatures may be for different indexes,** each at or beyond the note's. With hashes, a keeper can check those only if it has the chain up to the furthest.
- **Three fields are unsigned:** `Note.Counted`, `Memory.Fence` and `Memory.Known`. The first can stop a replica for good, and is there to catch a false `vouch`.
- **A note of an entry also claims its term,** at a witness that missed the claim. That witness then has no record of a fence.
- **A start that hears every replica and every witness goes on, even if the witnesses are blank.** Today `findLoss` stops a wiped office first. Once that stop goes, this case must not turn wiped disks into an empty log.
- **`model_test.go` runs none of the code.** It can now call `BasisFor`, `IsElected` and `Memory.Accept`, and should before the rule changes.
- The core imports `disklog` for the values `Position` and `History`. `isSure`, `noteMajority` and the rounds of recovery still hold safety logic in `replica`.

## The rule to reach

A *head* is a position and the hash of the chain up to it. Keepers that are left out do not count. An entry or a claim counts by either path.

| | light | strict |
| --- | --- | --- |
| Replicas that sign the head | All | A majority |
| Keepers that sync it | One office whole, or a majority of each | Two whole, or a majority of each. Of four, two whole need the parent among them, or a majority of a third |
| Their answers | Unsigned | Signed, and followers check them |
| A reading | One whole, and a majority of each | Two whole, and a majority of each. With one keeper there is none |

One round is enough against one liar. If it is a replica, two strict quorums share an honest keeper. If it is a keeper, the office's majorities share an honest replica.
`Shallow` and `Deep` become these paths, and `DepthFor` loses its exception for small panels. The top office has no parent, so its last keeper breaks the tie.
Not covered are a lying replica together with an old disk, and an office restored together with a keeper.

## Design of the copy

It applies from manifest 5. Older votes keep today's notes, so their files need no migration.

### The chain

A new pure package, `internal/node/chain`, has `Seal` and `Open`. Two keys come from `Secrets.Shared` and the manifest's hash.
An entry's header is its term, its index and the previous hash. The nonce is a keyed hash of the header **and the data**, since a restore can repeat a position.
The cipher is XChaCha20-Poly1305, with the header as associated data. The next hash is SHA-256 of the header, the nonce and the ciphertext.

Sealing is deterministic, so each replica works out the hash from its own log, and a leader cannot deposit rubbish. The local log stays plain.
`diskLog.NoteEntry` already sees each entry that is loaded, added or replaced, and keeps 32 bytes more for each. Sealing 25 MiB must not hold the turn: do it in the work of `writeLog`, which every acknowledgement waits for.

### Messages

A `SignedAck` signs a head under a new purpose, and a vote signs the candidate's head. Raft's `Context` grows from 64 to 96 bytes, and a request for a vote gets the hash, so `wellFormed` changes.
Messages between peers become version 5, and those with keepers version 4.

| message | link | content |
| --- | --- | --- |
| ask, tell, fence | `KindWitness` | As today, with heads |
| memory | `KindWitness` | Also the head up to which the copy is whole, and whether the quota is full |
| piece | `KindCopy` | The head that it follows, and up to 4 MiB of sealed entries, or one entry |
| outline, its answer | `KindCopy` | The last head of each term of the copy, from which the asker finds where two chains part |
| fetch | `KindCopy` | A random number, the first index, and the head to reach. A piece answers it |

`KindWitness` is urgent in the transport, so bytes must not travel on it. `KindCopy` is new, and needs a connection to itself, as `KindLog` has in `transport/peers.go`.
The leader sends a piece as soon as it is sealed, beside Raft's append, so the later note waits only for its sync. A note that overtakes its piece waits at the keeper.
First send to every keeper directly. At 86 Mbit/s a copy (calculated for 8,000 voters a second), twelve are too many for a capital. So the next step sends to one replica of each office, which passes the piece on.
Each keeper has a window like Raft's 32 MiB, and one that lags is fed from the log on disk.

### Files

A keeper has one `disklog.RecordFile`, `copy-N`, for each office N. It only grows, and has two kinds of record: a piece, and a note of an entry.
A note is written behind its pieces, so one sync covers both. Claims and fences stay in `witness`, and loading joins the two.

- **A keeper takes a note only if it has the whole chain up to it.** So `HeldFor` means bytes, and `CountsUpTo` needs no change.
- **A piece replaces nothing until a note covers it.** Otherwise one replica could erase a copy. Until then it waits in memory, within the window for its sender.
- `Memory.Merge` may still take a peer's note, for readings, but it does not move the copy's head. The keeper fetches the bytes from that peer in the background.
- Each copy has its own write in flight, apart from `answerAskers`. It must not use `Replica.work`, which stops the replica at an error. A full or failed copy only stops acknowledging, and raises an alarm.
- The quota follows from the roll and the questions. The log takes 793, 1,345 and 1,903 bytes a voter for one to three questions, without lodging, which must be measured.

### Fetching after a restore

`recovery.source` becomes a peer or a keeper. The rounds of probes stay.

1. Where `findLoss` finds the best log short of `Horizon.Floor`, or a majority of disks lost, the replica waits for a reading. Lost disks need `IsRead`, without the exception for blank witnesses.
2. It asks a keeper whose copy reaches the floor for its outline, and fetches from where the chains part. `copy.go`'s polling serves, and a silent or false source gives way to the next.
3. It opens each piece and calls `log.Put`, with `State.Whole` false until the last hash equals the note's. It replaces a tail of its own only once that hash is checked, and never an applied entry.
4. It begins a new round, because the fetched lists may change who must be heard. An old log cannot know that a dead keeper was left out, so steps 2 and 3 may run before the reading is complete. Only `adopt` must wait.
5. It is unsure, so its election is a fence. The fetched tail counts with the new leader's first entry, as any tail does in Raft.

A running candidate for which `lacksWitnessed` holds, and which hears no leader, ends as with `ErrOutdated` and is opened again. So nothing changes the log beneath a running `RawNode`.
A rebuilt replica has no `effects`, and judges every entry again. That, more than the transfer, will decide whether a million ballots are back in 60 s.

## Design of the proof against forks

[forks.md](forks.md) has what was built, and where it differs.

A *certificate* is a head with every replica's signature, or with a majority's and the signed answers of a strict quorum. The core gains `Rule.CheckCertificate`.

| place in `replica` | change |
| --- | --- |
| `tell` | Asks for signed answers while a replica is late. A keeper signs only after its sync |
| `settleEntries`, `settleVotes` | Build the certificate before Raft hears of the majority |
| `deliver` | Sends the latest certificate with the first append or heartbeat that commits by it, and again after a break |
| `receiveInRaft` | Checks it against the follower's own chain, and cuts the message's commit index down to what is certified. One that is ahead of the log is kept |
| `receiveInRaft` | Drops a term's appends until it has seen the certificate of that term's claim, so that Raft drops no entry without it |
| `adopt`, `finishRecovery` | A peer's answer carries both certificates. Without them its log replaces no tail, and its commit index does not set `readyAt` |
| `attachAck`, and `Memory.Accept` in the core | Agree to one chain in a term. Agree to a claim only if it extends their own last entry, or builds on a claim that counted in a later term than that entry's |

A claim's certificate is stored as a new kind of record in `log` and in the copy, since a restart must show it. A follower judges a quorum by the lists of its own log, and by the old list too until a certificate covers the new one.
Two chains that a majority signed in one term prove a lie. They go to `proofs`, and a voter may then leave its side, on the strict path only.

## Order of landing

| step | ends | measure |
| --- | --- | --- |
| 1. The model calls the core | | |
| 2. The chain, and heads in notes | | CPU of `rush.json`; time to load a log |
| 3. Keepers store pieces, with quotas and refilling; notes need the bytes | | Median of `rush.json`: at most 30 ms and 10% of CPU more |
| 4. Recovery fetches | `restored-top-office` | A million ballots in 60 s |
| 5. An order leaves out a keeper. `vouch`, `Excused`, `termLeap`, `Note.Counted` and `restore.go` go | `false-vouch` | |
| 6. The strict quorums | `witness-office-restored-too` | Stalls in storms |
| 7. Certificates | `short-fork` | `rush.json`, also with a replica down |

## Tests to replace

| step | tests | they then expect |
| --- | --- | --- |
| 4 | `expectRestoreToBeNoticed` in `TestStorm`; the exemptions for old disks in `TestStormInEveryOffice` and `TestStormWithRestores`; the scenarios `restore-unnoticed` and `majority-rewound` | Service, no failed office, and every entry that counted |
| 4 | `TestRestoredOfficeStopsUntilANewerDiskIsFound`, `TestBusyOfficeIsRestored`, `TestLostMajorityStopsAndSaysSo`, `TestRestoreOfAColdBackupIsNoticed`, `TestRestoredMajorityDoesNotTrustARunningPeer`, `TestRestoreThatOnlySlowWitnessesKnowOf` | A wait while the keepers are away, and then the same. Planted bugs name most of these |
| 5 | The six tests with `Vouch` in their name that are not marked as a known bug; `TestOfficeOutlivesItsWitnessesOnAnOfficialsWord`; `TestOneBackupWithoutProofsAsksForAnOfficialsWordAndThenServesItsSeal` | The same faults, met by an order or a fetch |
| 6 | `TestTwinsMakeNoSecondMajority`, `TestTermThatARestingReplicaHadOnlyHeardOfIsNoExcuse`, `TestVoteOfADeadProcessElectsNobodyBehindAFence`, which let either half of the keepers write | Two tests each: the same faults with enough keepers, and the original case waiting and then losing nothing |
| 6 | `TestRestTrustsNoOfficeThatAnyDiskLeavesOut`, `TestASlowClockDoesNotTakeOverAtARestart`, `TestLeaderCannotCloseEarlyThroughAFollowersRestart`, which restart without a peer on one keeper; the setup of `TestEntryOutlivesTheRestoreOfItsOnlyWitnessOffice` | The same |

The tests of step 6 stalled in a trial of the quorums alone on 0.8.0, which ran only part of the simulations. `TestUnanimousVotesOfDeadProcessesElectNobodyBehindAFence` is newer, and also uses halves.
Those of steps 4 and 5 were chosen by their names. The storms need one new check: whenever an entry is applied, its bytes are synced at a quorum of keepers.

## Open questions

- The furthest note may be at one keeper that then dies. It has not counted, but `Horizon.Floor` never falls. Recovery must be able to begin again with a reading that lacks that keeper.
- A rebuild while the old machines still run relies on tenures, which spread only among peers. The fence keeps the old leader from writing, but not the old machines from fetching and standing again. Keepers probably must remember tenures.
- `served` and `proofs` are outside the log, and are lost with the disks.
- A vote under an older manifest has no copy, so deleting `vouch` takes away its only way past witnesses that are gone.
