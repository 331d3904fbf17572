# The simulator

## The problem

The faults that break a promise need several things at once: a lagging replica, a lost disk and an absent
leader, or a change of leader between a proposal and its commit. Real processes give a few such moments a
minute, and never the same one twice.

## Decisions

| question | options | chosen, and why |
| --- | --- | --- |
| What runs | a model of the protocol; the real code on real goroutines with a fake clock; the real code in turns | In turns. A model proves the model, and Go's scheduler does not replay. So a replica's logic has no goroutine, socket or clock, and `internal/lab/simulation/world` supplies them from a seed |
| Cryptography | stubbed; real | Real. Blame, receipts and recounts are about signatures. Batches of 20 to 54 and shared key agreements keep a seed at about 0.12 s of a core |
| Faults | an even mix; a mix drawn for each seed | Each seed draws a few kinds, and its own loss and delay. In an even mix, a fault that needs three wipes is rare |
| Planted bugs | switches in the code; source patches | Patches, through `go test -overlay`. The product has no hook, and a patch that no longer fits fails its test |

A storm is 6 to 20 replicas in two or three levels, 30 to 57 voters with dropouts, jammers, second devices
and double casts, and officials who now and then declare an office failed just at the close. After every
turn, what a replica would serve is held against all that any has served. After the storm, all must finish
within 45 s, and the logs are recounted. Bare groups without votes have storms of their own, in
`internal/node/replica`.

Limits: a turn takes no time, so overload is not simulated. TLS, sockets and the HTTP API are left out, and
so are proof queries. Envelopes differ from run to run, because crypto/hpke draws its own keys; only their
lengths and times are compared when a replay is checked.

## It can fail

Storms that catch each planted bug, of seeds 1 to 300, at commit 7aeac61. `TestPlantedBugsAreCaught` runs
storms until it sees the report in the last column.

| planted bug | storms that fail | with the report |
| --- | --- | --- |
| A receipt before majority sync | 13 | 10: a receipt came before a majority had synced the ballot |
| A vote before catching up | 14 | 8: two replicas applied different entries |
| A run applied in a later term | 5 | 5: a run has two outcomes |
| A slot overwritten | 9 | 9: a slot changed |
| A token counted twice | 166 | 160: a token counts twice |

The third takes two patches. Removing the check of the term cannot matter alone, because no proposal is ever
forwarded, so the patch also has a deposed leader pass its proposals on.

**Wrong guess: that single random faults would do.** They missed the third bug in 1,000 seeds. An office
commits few entries in a storm, and the right fault almost never comes next to one. Storms now strike a
replica as it sends an entry, mostly with one of two compound faults: deposing a leader that still believes it leads,
and wiping the follower that kept up just as the leader goes away.

**Wrong guess: that Raft would notice a fork.** It seldom does: a follower with a different committed entry
acknowledges it as matching. The simulator now compares the terms of applied entries itself.

## The close

`TestLeaderFailsAtEachPointOfTheClose` counts every message and disk operation of a leader from the last
ballot to the parent's acknowledgement: 38 at the leaf, 42 at its parent and 26 at the top. It kills, pauses,
wipes and rewinds the leader at each, 424 runs in all, and then cuts the power of the whole federation. Each
run gives one total, at every replica and after the restart. None has failed.

## What it found

Seeds name a run only at the commit where they were seen.

| seeds | fault | fix |
| --- | --- | --- |
| 4502, bare | A failed sync left a hole in a recovered log | See [recovery.md](recovery.md) |
| 65, 81, 749 | With one replica silent, a slow clock turned the office's time back to before the opening, and all who waited were refused for good | The time goes on as last agreed, and a vote that is not yet open strands nobody |
| 656, 831 | Told by a slow clock that voting opens in most of a minute, voters slept through the vote | They ask again within 3 s |
| 3654 | The same with over a minute, and the client gave up | None: the refusal is temporary, and says so. The simulated voter now comes back, as a person would |
| 43903 | A fallback relay held envelopes for longer than voters would wait for it | Voters allow for its hold; `TestVotersOutwaitAFallbackRelay` |

None of these lost a saved ballot or changed a total.

It missed a late close under a new leader with one slow clock, which the independent checker found on real
processes. Storms check that no seal comes early, but not that one comes on time during a fault.

## Long runs

On six cores of a busy 32-core Xeon 2.8 GHz VM, in blocks of `go test PACKAGE -run 'TestStorm$' -seeds A-B`.

| package | commit | seeds | time | result |
| --- | --- | --- | --- | --- |
| `internal/lab/simulation` | c6de2f4 | 1 to 50,000 | 18 min | 2,024,195 saved ballots and no broken promise. Seed 43903 did not finish in time, and passes with its fix. In 9,138 storms no ballot was saved, so those test only the close |
| `internal/lab/simulation` | b7adde1 | 50,001 to 65,000 | 4 min | 604,548 saved ballots; all pass |
| `internal/node/replica` | b7adde1 | 1 to 20,000 | 1 min | All pass |

## The sweep before the release

Seeds 100,001 to 150,000 at b37f439 broke no promise, and one of them stalled: a batch with a very slow member
changed relays after the close, and the new relay held its envelopes for 54 s. That hold is now bounded, and
the seed is a test. All 50,000 pass at 97d9348.

## One connection

The scripted tests of the two-connection protocol were restated for the polling station's close, and lies of a
leader, a follower and a relay were added. They found what the storms had not, because a storm checks that
nothing false is said, and only rarely that everyone is served.

| test | fault | fix |
| --- | --- | --- |
| `TestFollowersAwayAcrossTheCloseLoseNoBallot` | A door that was cut off from the new leader kept its 40 voters for 10 s. The leader waited 5 s, and sealed no ballot and nobody as not served | A door turns voters away after 3 s without a note from the leader. A longer wait at the leader would have put off every close after a fault |
| The same | After a failover, 35 voters who were owed a rerun started at once, and the 5 who came back later were stranded | Reruns keep the reserve until everyone can be back |
| `TestGarbledFramesHarmOnlyTheirSender` | A dropout's ticket kept its place in time, so short batches started early, and up to 24 of 130 were stranded | A voter who has left a run unfinished waits anew |
| `TestALyingRelayCostsNobodyTheirVote` | A relay called 10 deposits of a final batch of 40 spoilt, and those 10 were stranded | After last call such a run goes once to another relay. Doing so every time would let five cheats in turn make every client stop and ask |
| `TestVotersWhomARelayBarsAreRerunAtAnother` | With three final batches and three relays, that rerun came back to the liar | It skips that relay |
| Storms 104602 and 111010, at ac29c5b | The word that a run was void was lost between leader and door, and the voter's last answer was "not known yet" | No refusal is final while a run's end is unknown |

**Wrong guess: that a conflicting append would crash a follower.** Raft ignores it. One heartbeat with a commit beyond the
log did, and the leader then read a batch, ran it again without one voter, and had that voter's choice. That is why
relays now pledge to each other.

Each lie has a control, in which its defence is patched out and the lie must work. All patches go into one build,
and the command line picks one. Three of the old planted bugs have moved from the storms to scripts. The witnesses now
stop a replica that votes before it has caught up, and with them taken out too, 1,000 storms could miss it. A run held in a
later term took them up to 76 s to find. A token
can be cast twice only by two voters who share it, which no storm has.

Storms now have questions that open late, voters who skip a question or come back for it, and two more towns as relays. They
also check that no run is void once a relay has given its key, and that in calm weather the seal counts those who were told
that they are stranded. Seeds 100,001 to 120,000 at ac29c5b gave 15 failures: the two above, and 13 in which the seal
counted one or two too few. In the three of those that were traced, a voter's second device held the place with fewer questions,
and the check now allows for that. At a755734 all 20,000 pass, with 1,010,766 saved ballots, in 9 minutes on six busy cores. In 987 of them no
ballot was saved.
