# Recovery after every start

## The problem

Raft trusts its disk. A replica that comes back on an empty or older one can vote for a peer that lacks a
committed entry, vote twice in a term, or be counted by a leader as holding what it has lost. An old disk
is well formed, so no local check can tell. We planted "a vote before catching up" in the whole system to
see: two replicas applied different entries at one index, and went on running.

The starting design was to ask all peers at every start, adopt the highest term as voted in, and copy the
most advanced log. That exact protocol had never been run.

## Options, on the same storms

Each row is the built protocol with one part taken out by a source overlay, under
`go test ./internal/node/replica -run 'TestStorm$' -seeds 1-2000`. Half the seeds have three replicas and half
five. The runs were at the code of commit 370b890, on a 32-core Xeon 2.8 GHz VM.

| variant | storms that fail, of 2,000 | scripted test that fails |
| --- | --- | --- |
| Trust a disk that looks sound, and recover only an empty one | 562 | `TestLostDiskWaitsForThePeerThatHasMore` |
| One round, answered by half the peers | 256 | `TestLostDiskWaitsForThePeerThatHasMore` |
| Copy only what the source knows to be committed | 254 | |
| Adopt the term without a vote | 0 | `TestRecoveredReplicaDoesNotVoteTwice` |
| No tickets | 0 | `TestVoteOfADeadProcessDoesNotCount` |
| One round of probes | 0 | `TestLossThatMovesAheadOfTheProbes` |
| **As built** | 0 | |

The last three faults need five replicas and a precise order of events. We found them by trying to write
down why the protocol is safe, and random storms never reached them. Two of them changed the design.

- **Tickets.** Closing old connections does not stop a message that is already in a queue. If a voter and
  its candidate both lose their disks, nobody remembers their term, and the old vote can still arrive and
  be counted beside a new one. So Raft's messages show a ticket, which changes with either end's process.
- **Two rounds.** "A minority at a time" lets a loss move. With five replicas, each of three holders of an
  entry can be asked just while it lacks the entry. If the same processes answer two rounds, there was a
  moment at which they all ran, and the rule applies to that moment. It costs one round trip a start.

The price of asking everybody was that one dead replica and one restart stalled an office of three, which
[witnesses](witnesses.md) have since cured. The
first two rows are the ways around that, and both lose committed entries. Giving a recovered replica a new
Raft id was not built: it needs both peers too, and adds changes of membership.

## The files

- **One append-only file, scanned in full at every start.** Checking only the headers would start faster,
  but would leave a flipped bit until an auditor or a lagging peer reads it, when the other copies may be
  gone. With the scan, repair needs no code of its own: damage is a shorter log, and recovery fills it.
- **Effects in a side file, in place of snapshots.** A restart is slow because of signatures, not because
  of bookkeeping. Saving what each check found needs no second encoding of the state. The file also proves
  that an entry was committed, which tells a damaged record from a torn one.
- **No commit index on disk.** It is learnt again from the effects and the peers. A commit then costs a
  follower no write, and a stored index can never lie beyond a shortened log.

## What failed

**A failed sync left a hole.** After a failed sync Linux goes on showing the bytes, and the next sync
succeeds without them. The first version cut the failed write off before it stopped. Two of 10,000 storms
failed all the same, and in the one that we traced a replica that had recovered lost its log at the next
power cut. The cut misses records that an earlier, killed process left unsynced, and it can itself be
interrupted. Now each write begins with a mark, and a new process writes all after the last mark again
before it builds on it. `TestFailedSyncLeavesNoHole` keeps the case. This is shown on the simulated disk
only; we did not make a real sync fail.
