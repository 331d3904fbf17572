# A fresh reading of the cryptography, and servers that lie

A model that had written none of the code read it against the documents. That is no outside audit, and it proves nothing. The same model then ran votes on real processes in which servers lied, which until then only the simulator had done.

## What was read

| Part | What was looked for, and not found |
| --- | --- |
| Parcels, both mixes, ballots and shares | A challenge that leaves out part of its statement, a nonce that serves two statements, a parcel that can be blamed or opened for a stranger, a second encoding, and a batch check with known weights. The weights are 126 or 128 fresh random bits |
| Deals, key sets, cuts and warrants | A way to get two overlapping batches or two sums, a member who is proved twice or outside the roll, and a signature that holds for another vote, office, question or purpose |
| The keepers' copy | A key that serves two texts after a restore or in a new term. Each entry's key depends on its data as well as its place |
| The locked backup | A way for one official to open it, or for its head to change unseen |
| Notices, cards, delegations, moves and classes | An order that works again after its undoing, a second vote, and two honest members whom holders would take for one |
| The manifest's parts | A false root under a true fingerprint. The forger may choose the hash's state, and still needs a preimage of the compression function |
| Both recounts | A step of [the lodging page's list](../docs/lodging.md#in-the-sealed-log) that either leaves out |

The rules for mandates were read, and not proved anew. The assembly was not read, and no timing was measured: secrets were only traced to the routines that claim constant time. Those routines agreed with the library on 400 lists with the neutral point and extreme numbers, with IFMA, with AVX2 and with neither.

## What was found

Every fault lay beside the cryptography, where a signature is true and still is only one replica's word, or where one feature did not know of another.

| Fault | How it showed | Fix and test |
| --- | --- | --- |
| `secrets destroy` ran as soon as the online total was out. An office without secrets never starts again, so no return could be filed afterwards | Reading | A question with paper needs its certificate. `vault.TestSecretsStayUntilThePaperBallotsAreCertified` |
| The first replica to answer decided, by its clock, whether a voter had begun in time. A liar could cost punctual voters their notices, or have latecomers leave them | 5 of 11 notices in a vote with liars were latecomers'. After the fix it was 0 of 8 | A majority dates the visit, which costs one more dial. `voter.TestOneReplicasClockDecidesNoNotice` |
| The audit asked all replicas for a list, and then insisted on the longest. One replica of a parent could show a child's seal as a conflict just once, and so fail every audit and archive | Reading | It takes the longest that can still be had, with a note. `audit.TestAReplicaThatTakesBackALongerListCannotFailTheAudit` |
| Each byte put a reader's watchdog off, so one replica could hold it for days | Reading | An answer gets a minute, and 10 s for each MiB. A liar can still take that long each time. `remote.TestAReplicaCannotHoldAReaderByAByteNowAndThen` |
| A note with one signature, as 0.6.0 stored it, was believed under any manifest. One replica and one keeper could plant a note of any term | Reading | It counts up to manifest 3 only. `witness.TestOneReplicasNoteCountsInNoVoteOfALaterRelease` |
| A replica that still seemed behind after its last fetched piece shifted by −1, and crashed | The replica that lied about its own log crashed | The count stops at 0. This has no test: 2,400 simulated rebuilds with late keepers did not bring an honest replica there |

Two things were seen and left. `secrets destroy` did not wait for the day of notices, as it [now does](vote-secrets.md#destruction). And followers that have caught a leader forking its log will elect it again: on starved cores one led nine terms in a row, and its office could not count. That is *peer-can-stop-a-replica*.

## The votes with liars

A patched binary ran as one replica, mostly one in every office at once. The voters, the faults and the checker of the record were those of [the keepers' check](keepers-check.md). A vote had up to 1,603 devices.

| The liar | Outcome |
| --- | --- |
| as leader gave one follower other entries, alone and among kills and restores | The follower raised its alarm, and every receipt counted |
| as leader logged three spoilt copies and one old entry beside each true one, also at desks and with returns | They changed no count |
| told a peer that was recovering of half its first term | The crash above. After the fix, five whole offices were lost and came back with every ballot |
| as holder dropped or doubled an envelope, gave false shares, and signed records of other batches and closings | Every ballot was counted, also through `recover` |
| as keeper acknowledged everything, stored and passed on nothing, and offered false pieces | A wiped office came back with every ballot |
| as door gave false receipts, another voter's, or its own word for "held" | No voter took one |
| signed false bodies, and sent a spoilt copy before each message | The latecomers' notices above. Nothing crashed |
| showed readers and clerks false seals, lists, books and answers | Both recounts, `results`, `verify` and the desks were right |

Three votes broke rules of timing and service while other work starved their cores, with the voters' driver 2 to 9 s behind. In the worst, most last visits ran out of time, and 41 counted ballots got no receipt. Each was repeated with the same seed on free cores, and then showed only the alarms that its liars had earned. That points to the cores, and does not prove it. In no vote was a ballot with a receipt lost, or a total wrong.

These liars were simple. None held two chains with keepers on each, which the simulator's do, and none lied about amendments, replaced officials or a test vote.
