# Reviewing the protocol

Superseded in part: its second half is of the protocol of 0.6.0, which [one-round](one-round.md) replaced.

Each review was a reading by a model that had not written the code. None is an outside audit, and nothing here is a proof.

## The tests that were replaced (release 0.8.0)

A model that had written none of them read each change to a test, harness or checker since `978919c`. Where a row names a planted fault, it saw the new test fail with it.

| test | was the old one wrong? | now |
| --- | --- | --- |
| `replica.TestStorm`'s excuse for one whole witness office | No. The stall is the price of [a fix](bugs/witness-office-restored-too.md), in 12 of 3,000 storms | The 300 default storms have the old rule again, and pass. The stall has a marked test |
| Three of `replica`'s tests, moved to three offices | Two rested on one witness office being enough. The third passed as it was | They had lost the rule for larger federations, and now run with two witness offices and with four. Each fails both ways with its rule taken out |
| The planted bug "a witness is left out without need" | Yes, by reading: with two whole offices that does no harm any more | It stays out. No test would catch it |
| The oracle: a latecomer whom an extension made punctual | Yes. No run owed that voter a place | Only rule 2 is waived, and only for runs before the extension |
| The oracle: who can tell of an outage | Yes. A voter who gets in at once tells of none | The new rule also excused stranding that very voter. It no longer does, and seeds 1 to 500 pass |
| `TestQueueDrainsWithJammersAndDropouts` | Yes, it passed by its seed. One who is back after last call is stranded with 3 seeds of 50, before and after | Stricter: every seed must serve all who are back in time, and the old workload still runs |
| `TestOneVoterOnAnotherNetworkEndsNoBlackout` | In part. It closed connections, as a proxy does | Its outage had been cut from 37 s to 22 s. The old case is a marked test again. Voters are lost from 26 s on, where the README had said half a minute |
| `TestOnASlowLineRunsStartOneAtATime` | It counted a mixed run that only waits for its entry, if a sample fell just then | It looks five times as often, and fails if a second run may start |
| `setup`'s tests of `.served` | No, but the rule changed | Stricter on corrections: four planted faults fail them. They had lost the record beside the keys, and version 1 in a later vote. Both are back |
| `results.TestALateSealIsNotCountedBecauseItsProvinceIsDown` | Yes, it wanted two states for one office | As strict. It fails if the list calls that town sealed |
| "a closed tab's code is erased", from a minute to an hour | No. That is the price of [a fix](bugs/browser-lost-waiting-vote.md) | The minute is a marked test |
| The simulator's deaf voter (`70cda62`) | Yes, no stream goes on with a hole | As strict, by reading. Neither form has a connection that outlives the outage and delivers late |
| A backlog of messages that differ (`cd6466f`) | Yes, it could spin for good | The same assertion, which a planted fault fails |
| Neighbours (`7fb0caf`), dead relays (`b2000a7`), the rehearsal's checker | The first could lack a batch; the others only add | As strict or stricter, by reading |
| [The floor of `overload-32`](bugs/overload-floor.md) | No. The office wasted time, which is mended | It was **looser without IFMA**: 39 to 46% in place of 50. That floor is back, and the test stays stricter with IFMA and on the total's time |
| The shuffle's, the relay's and the box's tests, for the new exchange | The protocol changed | As strict, by reading |

## A second reading (release 0.7.0)

It mended the two faults that the first left open, and read what that had not: `internal/base/bulk` with its assembly, the page's preparation and added doors. It also read the ballot's proof again.

### A ballot that is cast in an earlier run

A ballot names no run. A leader held back a mixed run while a colluder cast one of its ballots in another, and that ballot's own run then had no receipt for it.

| option | why, or why not |
| --- | --- |
| **Its own run's bundle covers it as it stands under the earlier run** | Chosen. No sealed log changes, and an honest run's signed bytes are as before |
| The log has it under both runs, and counts it once | Voters need no change, but both verifiers and the seal's checks do, and a token would stand twice |
| The later run is void | A cheat's friend voids run after run |
| The voter signs the run with its token | The envelope is promised before the roster, and a relay could spoil a signature outside it |

The receipt alone was not enough. A voter checks the count by fetching its batch, so the one member who asked for the other batch would have shown whose the ballot is.
The signed body therefore names the earlier runs, and every member fetches them all (`voter.TestAMemberWhoseBallotWasMovedAsksLikeTheRest`). That lets a cheat make its batch fetch more, and makes receipts longer,
so a bundle covers eight such ballots of a referendum. With nine cheats the fault is back.

### A run that is called void, and counted

The test showed that a leader had its voters told "not saved" for ballots that were in the seal. Asking a second replica did not help, since the leader signs the refusal at every door.
A follower's door now signs it too, if its own log has closed the lane or cancelled the credential with no token, or if it has just passed on the receipts of the run that has one. A statement already had room for a second signature.
A follower that lags has not seen the close either, so it signs nothing. Until a refusal is seconded, a voter who has answered a run says that it does not know.

| first attempt | what showed it wrong | now |
| --- | --- | --- |
| The voter gave up after nine refusals | Two of the default storms: a latecomer is refused before the close is in the log | It asks every 2 s until one is seconded |
| "Already voted" was not believed after six answers, since the wallet may have lost the token that counts | 5 of 3,000 storms: a voter with two devices ended with "not known" | The wallet keeps the run of 64 more tokens, so it knows whether the receipts are its own |

The price is that such a voter who comes back after last call waits for the close to hear "not saved", and that it gets no final answer while it reaches no follower.
One case is left: a device that died between its answer and saving that, under a lying leader, can still be told "not saved". A leader that shows its followers different logs can also get a second signature.

### What did not hold

| | what | now |
| --- | --- | --- |
| 1 | A lying door can keep its own voters waiting until the office has closed, since nobody signs the word that a voter is in the line. They are in no count. Added doors make more machines that can | A stated limit (`simulation.TestLimitADoorCanKeepItsVotersOutOfTheLine`). A mend needs the leader to sign for each waiting voter |
| 2 | A device believes one door's closing and gathering times. One added door's reports of trouble hold its office open until the hard stop, where it takes a majority of the replicas' doors | Stated limits, found by reading and not tested |
| 3 | The manual gave the body of receipts as version 2, and the second verifier followed it. So it passed over receipts for a run that the sealed log lacks | Both read version 3 |

### What held

| part | what was checked, by reading |
| --- | --- |
| The ballot's proof | The weight binds the key, R and every Cⱼ, and the challenge binds the weight and the other four points. The third equation fixes one choice before the challenge, and the second ties the ciphertext to it. Points and numbers have one encoding, and the responses follow from the rest, so nobody can alter a true ballot |
| Checking many | Each equation has 126 bits of its own from `crypto/rand`, in a group of prime order. The search by halves uses them again, which a forger never sees |
| The assembly | A product's limb is below 267·2⁵², a doubled one with the bias below 2⁶³, and a carried one below 2⁵¹ + 2¹⁷. A negated table entry and 2d stay below 2⁵². Recoding needs scalars below 2²⁵⁴, and its callers reduce theirs |
| Secret scalars | Table lookups and the ladder's swaps use masks. Buckets and skipped windows get only public scalars. Only simulated voters turn on the form that hides nothing. Pooled memory is not wiped, and no timing was measured |
| The page's preparation | Its steps do not depend on which choice is ticked, and it sends nothing. A draft is encrypted again with the same secret only before it is taken, and taking removes it. The dry run has its own credential and manifest |
| Added doors | A replica takes only door notes and enquiries from one. Its briefing turns nobody away by itself |

### The tests that were replaced

| test | against its form in release 0.6.0 |
| --- | --- |
| The audit's lies about plain ballots | 25 cases had become 6, and no old transcript was forged. There are now 20 and the forged transcripts, for each stored archive. Those that need two batches of one office run only on encrypted ballots, since no archive has two |
| The limits of secrecy | Each of the two limits became a test of its opposite, with a control |
| A deposed leader, an earlier term, cheats' offences, the audit's roll, fresh commitments, silences | As strict or stricter |
| A wiped replica | Its check is stricter. It waits 7 s for the receipts that set it up, where it waited 5 |
| Silence in the final batch | Looser on purpose: 2.5 s in place of 1 s where nobody has dropped out before, and still 1 s elsewhere |
| The rehearsal's checker | A case about a held run had failed since holds went. It now plants a lost ballot by a refusal as served |

## One round and encrypted choices (release 0.7.0)

The design had been reviewed five times on paper, and the code departs from it in five ways. It was read against the five promises and all that
release 0.6.0 defends, less the price that the design states. The reading covered `elgamal`, `shuffle`, the key set, the deal, the warrant, the holder,
the keyring, the ballot box, the run, the relay, the line's receipts and the client. It did not cover the vector arithmetic in `internal/base/bulk`, the page or added doors.

### What did not hold

Each was shown by a failing test before it was mended.

| | who | the attack | the fix | test |
| --- | --- | --- | --- | --- |
| 1 | the leader, alone | No ballot was saved whose tag some evidence had shown. The leader has a run's tags before its followers do, and evidence needs no roll. It wrote evidence with 39 of 40 tags and put it before the run. The followers spent 40 entitlements and sealed one ballot, which is a village's total | Evidence bars no tag | `simulation.TestLeaderCannotLeaveOutBallotsByFalseEvidence` |
| 2 | a door, alone | It passes on a voter's answer, and then invites that voter to runs of its own. The wallet keeps eight old tokens, and forgot the one that had counted. The voter was told "not saved: this credential has already voted" | A voter answers six runs in a row at one door, and then dials another | `simulation.TestADoorCannotMakeAVoterForgetTheTokenThatCounts` |
| 3 | nobody | A device dies between its answer and saving that. Each reload offers new tokens, so eight during an outage lost the receipt | A wallet also keeps its first token | `voter.TestReloadsDuringAnOutageKeepTheFirstToken` |
| 4 | a voter | With 200 members and 32 lanes, the evidence of a jam is 25,257,024 bytes at most, and an entry could have 25,165,824. By the code, the leader would propose it for ever and never close. The test works out the size, and plays no such run | An entry may have 25 MiB | `ballotbox.TestTheLargestEvidenceFitsAnEntry` |

The first was the design's own suggestion for keeping a failed run's ballot out of the count. No cheap repair of it held:

| option | why not |
| --- | --- |
| Evidence must have a crowd on the roll, or the relay's signature | One colluder in a real run shows any tag, and the leader can hold an entry back for as many runs as it likes |
| A run with a shown tag is void | A cheat's friend voids run after run with that tag, and no verdict names it |
| It is void only the first time | The leader spends that time on a run of its own |
| The roster names a hash of the verdicts before it | It looks sound, but changes the header and both verifiers, and a rerun starts before its verdict is in the log. Not built |
| Evidence is published only after the close | A relay would have to guess which tag goes with an envelope. But a blamed voter could not see why, and a lane below the floor shows the relay its tags anyway. Not built |

So the design's price stands: a relay or a replica, with one voter, can have a failed run's ballot counted in that voter's place.

The second came from deleting the rule that a client stops after five voids. That rule was there against subtraction, which had gone, but it also bounded what a wallet must keep.

### What is still open

- A leader and one voter could cost another voter its receipt, and a leader could count a run that it called void. The [second reading](#a-second-reading-release-070) mended both.
- The third fix covers a crash in a voter's first visit. One in a later visit, followed by seven more visits that reach no door, still loses the receipt and not the vote.

### What held

| part | what was tried | why it holds |
| --- | --- | --- |
| The ballot's proof | The choices are committed to after the weight is known. Batch factors that cancel. A nonce used twice | The weight binds the ciphertext, so only n² guesses fit a false one. The three equations of each ballot have factors of their own. Nonces follow from r and the whole ciphertext |
| Three random entries, in place of one scalar | A relay has a vector's hash, all its pads, its checksum and 100 candidate tags | The entries add 381 bits that it lacks, to the commitment and to that hash |
| Blame opens commitments only if no vector is malformed | Entries plus p, entries in a lane not joined, a commitment that is no point | Well-formed slips that open their commitments add up to a sum that decodes and opens, so every jam names somebody |
| Pad keys | Keys on the twist, or outside the subgroup | The voter's and the relay's agreements both matched Go's `crypto/ecdh` for 2,000 random keys |
| Receipts name their members | The receipts of another run, or of one that left the voter out | A voter acts on the signed members before it looks for its ballot |
| Keys and the closing | An office's part without the holders', a second set, a warrant from one holder | No way was found beyond the limits in [guarantees.md](../docs/guarantees.md#limits) |

### Tests that had gone slack

The tests that changed with the protocol were read against their earlier forms.

| test | what had happened | now |
| --- | --- | --- |
| A deposed leader | It waited only for a second join, so the leader was back before any election | It waits for the entry and a new term, and a planted bug must fail it |
| Naming an earlier term | It named term 1 in term 1 | It has a failover first, and a planted bug |
| A wiped replica | With its planted bug it failed only as "stuck" | It counts the seal's ballots |
| Cheats in storms and at last call | Three offences that earn a verdict had become one | Cheats also send false commitments |
| The audit, with voters of another office | The relay's signature failed first, so nothing tested the roll | It has both cases |
| A client's frames | Nothing was checked to be fresh in an answer without a next offer | Its commitment is |
| An earlier silence | It ran 3 of the 10 seeds that had shown the fault | It runs all 10 |

Two controls of a lying relay now also take out the final batch's second chance, which by itself mends what they let through.

## One connection (release 0.6.0)

### The problem

The design had been reviewed only on paper, and the code departs from it in six ways. It was therefore read a second time by a model that
had not written it, against the five promises and all that release 0.5.0 defends: one lying replica, even the leader, with up to seven colluding
voters; one lying relay; hostile voters; and crashes. This is no outside audit, and nothing here is a proof.

The reading covered `shuffle`, sealing, `protocol`, the relay, the ballot box, the finisher, pledges, the door, the scheduler and the client.

### What did not hold

Eight holes were found by reading, and all are fixed. Two of them let one liar link a voter. Each has a test that fails when
its fix is taken out. The first six script the real relay, ballot box and pledges, and do not run the whole attack through Raft.

| | who | the attack | the fix | test |
| --- | --- | --- | --- | --- |
| 1 | a follower | An honest leader signs a hold first. The liar adds its own signature in secret and gets the key. It then claims a later term, overwrites the third replica's unapplied hold, and signs a void with it. The leader has no second signature to refuse with, so it pledges. The batch runs again without one voter, and the liar subtracts | The signed hold names the replica that collects it, and a relay gives the key to no other | `relay.TestFollowerGetsNoKeyWithTheLeadersSignature` |
| 2 | the leader | It shows one follower the hold and reads the batch. It then shows that follower alone a close. A held run with no lane left counted as void, so the same follower signed the void, and the voters ran again on the other follower's log | Such a run is issued in no lane, which frees no voter to send another vector | `relay.TestLeaderCannotTurnAHoldIntoAVoidWithAClose` |
| 3 | a follower | Asked for a pledge, it first brings the same void itself. The relay answered only whoever had asked last, so the batch never got its proof and could never vote again | Every asker gets the answer | `relay.TestAFollowerCannotDivertTheCountersignature` |
| 4 | a follower | It asks for 8,192 run keys and so evicts the leader's, or keeps the leader's pair busy with junk, or as a door spends it on a false sum | A pair serves only the replica that asked for it | `relay.TestAFollowerCannotSpendOrCrowdOutTheLeadersKeys` |
| 5 | the leader, a relay and a floor of voters | A transcript of version 1 passed in a new vote. Its result has no requests, so its hold spent no entitlement | It is refused under a manifest of version 3 | `shuffle.TestTranscriptsOfVersion1StillCheck` |
| 6 | a replica, and another office with the same relay | That office signs a hold of a copied cover, and gets the key | A wrap is bound to its office | `relay.TestAnotherOfficeGetsNoKey` |
| 7 | a voter | Its join names any issued run as its own, which wiped its strikes for dropping out | Hearing of a run wipes nothing | `simulation.TestDropoutCannotWipeItsStrikesByNamingAnIssuedRun` |
| 8 | a voter | Its join names any run of an older term. That counts as void, so it went to the front of the line and made a short batch due, as often as it liked | Only a first join of the term earns that | `simulation.TestVoterCannotStartShortBatchesByNamingAVoidRun` |

The first two were in the design itself, or followed from it. Its rule that a follower signs a hold only after another replica leaves the first signer
without proof, and it had considered only a liar who leads. It also lets a close drop a held run, without saying that this must not be a void.

For the first hole, a second kind of signature for the leader's request would also have served. Naming the collector costs one byte and no new message.
For the second, a replica could have refused every void of a run whose hold it had signed. That needs an exception for a relay's lie, and leaves the voters of a dropped run without an answer.

### What held

| departure from the design | what was tried | why it holds |
| --- | --- | --- |
| The roster has only pad keys, and a voter checks no neighbour | Invented neighbours, pad keys opened in an earlier run, one key at two places, keys on the twist or with a part of small order, different lists for different voters | The tests give the office the secret of every place that is not a member. Only members count toward the crowd, and the relay, the replicas and the audit each check them. Seeds and escrows are bound to their places |
| Joins have no nonce or term | Replaying a join, or swapping the next pad key | A voter commits once for each key, and only a vector spends anything. Only a replica sees a join, and what it gains is a place that stays empty |
| The relay gets only the sum, and returns seeds | A false sum, false seeds, a spare for an earlier request, a spare with the relay's own checksums | A false sum earns the escrow key or a spare that fits no transcript, and only a transcript gets a hold. False seeds do not decode |
| The issue entry carries ciphers | False, missing and surplus ciphers | A replica falls back to key agreement. AES-GCM does not commit to its key, but only an envelope's maker can give it a second key, and that can change only the maker's own ballot |
| Sealing is not HPKE | Copied fresh keys, keys of small order or a second spelling, texts moved to another place, run or lane | The cipher covers both public keys, each text has its context, and no cipher of a deposit is ever shown. The client uses each sealer once |
| Envelopes are sorted | Whether the order or the bytes follow from anything that the office has seen | Each begins with a fresh key that has travelled only inside a deposit. The signed hash of the contents is salted |

A leader stops using a relay whose jam names nobody, so hostile voters must not be able to cause such a jam. No way was found, and
`shuffle.TestEveryJamNamesACheatAndNoHonestVoter` tries random ones. The client gives up a token only on the design's three proofs.

The design says that evidence which names nobody convicts the relay. That is no longer so in public, because the leader chooses the sum. Only the leader knows.

### What is still open

- **A lying leader can link a voter if it can silence one follower.** It has that follower sign the hold, reads the batch, and has the other sign a void. The relay
  countersigns once the first has been silent for 500 ms or has restarted (`relay.TestLimitAReadRunIsVoidedIfItsSignerIsSilentOrRestarts`). The leader need not wait for luck:
  replicas trust their peers' Raft messages, and by reading the code, a heartbeat that commits beyond a follower's log stops it. The pledges of 0.5.0 had the same limit.
  Keeping proofs on disk would not close it, since a stopped replica answers nothing. The relays could pledge to each other instead, as a leader cannot stop them.
  That needs links between relays and an exception for a false spare, and was built next: see [pledges.md](pledges.md).
- **A lying follower can keep voters from being served.** The leader takes a door's word for a join, so a door can fill batches with voters who never answer, or take a voter's place
  in the line. It links nobody.
- **A lying leader can close a referendum early,** as in 0.5.0, because the ballot box has no clock.
- **A lying relay can call deposits spoilt.** Those voters run again, with the next relay in turn. In a final batch they may be too few for another, and are then stranded.
- **Two liars can do more.** A relay's false spare, together with a follower that refuses its pledge with the true hold, keeps a batch from voting again. Two relays
  can void a held run by signing that it does not open, and an office's relays usually include two of one office.

### How good the tests are

Fifteen checks were taken out of the code, one at a time. The first version of the tests missed four: a transcript's crowd, an escrow that opens to
another secret, a deposit that misses its contents, and a wrong seed in evidence of version 1. Each now has a test. For the last, release 0.5.0 made
evidence of each offence, which is in `shuffle/testdata/v1`.

A throwaway program in Python, written to `docs/shuffle.md`, checked a transcript and a spare and named three kinds of cheat, as the code does.

Seven fuzzers ran for 40 s each on one core, 2.9 million inputs in all, and found nothing. That is short: the one that plays a whole run for each input managed 4,158.

With `go test ./shuffle -run '^$' -bench . -benchtime 300ms -cpu 1` on a shared AMD EPYC, for a batch of 100 and one referendum:

| step | time | bytes |
| --- | --- | --- |
| a voter's pad key | 0.01 ms | |
| its commit | 1.04 ms | 3,449 in, 210 out |
| its vector | 0.10 ms | 153 in, 2,460 out |
| the relay's mix | 6.3 ms | 69,995 |
| checking the transcript | 2.0 ms | 213,966 |
| blame | 24 ms | 236,156 |
