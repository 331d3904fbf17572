# Each replica keeps the joins that its door has seen

## The problem

A seal lists the voters who asked in time and were not served. It takes them from the log, and only the leader put them there. That gave two wrong answers.

- *failover-forgets-last-joins*: a door gave its ticket at once, and the join then took about 50 ms to reach the log. A failure in that time lost it. So did a time without a leader, or a lost message from the door to the leader.
- *leader-hides-unserved*: a lying leader could leave a join out of the log, even if an honest door had passed it on.

Logging each join is also costly. In a twelfth of the closing rush, joins were 81% of the entries of release 0.10.0.

## What was built

Each replica has a **guestbook**: a small file of the punctual joins that its own door has checked.

1. The door gives the ticket once the join is synced there. It passes the join to the leader without waiting.
2. The book forgets a join when the log has served its voter, or has a genuine request of hers.
3. Any other join goes to all replicas every 2 s, and at once when there is a new leader. They check the voter's signature, and enter it in their own books. The leader logs it.
4. A follower complains if it has handed a join to one leader five times, and has applied all that its log held by then. When a majority complains, they end that leader's term and refuse it their votes.

Under manifest 6 every replica already adds the log's waiters to a close. A liar could still have pushed a genuine request out with eight forged ones, so that is mended too.

The file holds what the log's entries of waiters hold: a credential's signed request, and no token. It needs no backup, since a restored or empty file only costs the joins that had reached no log. It holds no secret, so `secrets destroy` has nothing to do with it.

## The options

`TestWhatAVoterCosts` counts the events of all the simulated machines for one voter. The village has a voter every 3 s, and the town has ten a second. Messages include the heartbeats of the other offices.

| | Village: entries, syncs, messages | Town: the same | The two bugs |
| --- | --- | --- | --- |
| Before | 1.93, 14.0, 102 | 0.93, 2.99, 7.5 | Both |
| **Books, and the leader still logs each join** | **1.93, 15.0, 102** | **0.93, 3.99, 7.5** | Narrowed to the limits below |
| Books only: the leader sends each join to all books | 0.93, 11.3, 91 | 0.06, 3.16, 5.6 | The same, in the few tests that were run |

So what was built costs one more sync for each join, or for each group of joins at a busy door. It saves nothing yet.

The last row is kept in [guestbook-without-entries.patch](guestbook-without-entries.patch). It is the better design, and is not finished:

- The scripts in `line/testdata/waiters.txt` and two tests count entries, and the scripts' fake office has no books.
- A join now spends 2 s in the books alone, where the log had it at once. A new leader must have taken in the books before it refuses a voter whom the last leader had met, and before it closes. The patch has no such wait.
- The keepers get no copy of a book, so an office that loses all its disks forgets more.
- Each replica checks each join's signature, and all three still sync it. One sync would outlast a power cut, but not a power cut that also ends that disk, which 0.10.0 outlasts.

Two other ways to hold a leader to a join were rejected without being built. A follower could refuse to sign the seal, but the close is in the log by then, so the office would stall for good. It could refuse to store a close that lacks a join, but an honest leader's close can cross a join on its way, and the entry that mends that would wait behind it.

## What went wrong on the way

At first the leader's call for ballots went ahead of the ticket, so that it need not wait for the disk. `TestTheNextLeaderServesAVoterWhomTheLastHadMet` then lost two voters: their devices had said that they had joined, and they left without a ticket. The call now waits behind the ticket.

The new syncs also moved the simulator's random numbers, and `TestNoOutageOfAddedDoorsCostsAPunctualVoterTheVote` then met an older weakness of the close. All added doors and a replica pause for 20 s, and a voter truly reports a lull of 3.6 s. When the doors wake they report their pause, and the list then has one interruption of 21 s. No vote is lost, but the doors shut 2 s after the test's limit. Of 15 seeds of that run, 2 did so before this change and 4 after it. Our first guess, that the woken doors' stale joins were taken for a report, was wrong.

## What no rule can mend

**A join that reaches no disk.** In one run, a voter's join arrives at a door, the office loses its power before any write ends, and she never comes back. In the other, nobody comes and the power goes at the same moment. The disks are the same afterwards, so the seals are. What holds is that she has no ticket, so to her the office was simply down, and it serves her if she goes on trying (`TestAJoinThatReachedNoDiskGotNoTicket`). The same argument covers a join that has reached only a machine that stays away until the close.

**A join that only the liar has seen.** In one run, a voter reaches the lying leader's own door, which drops her join, and she gives up before her device tries another door. In the other, nobody comes. No honest machine gets a different byte, so no rule of theirs can list her (`TestALeaderCannotHideAVoterWhomNobodyElseHasSeen`, marked). What holds is that she is listed once an honest replica's door has her join (`TestALeaderCannotHideAVoterWhomAFollowerHasSeen`).

## What could still be mended

These are not limits, since the runs differ. In each the leader's own entry is all that there is, as before.

- An added door has no disk, and keeps no book.
- A book takes no join after the closing time. A waiter in the log counts as met, and only the leader knows whether the doors have shut by then.
- A disk that fails, or takes longer than a beat, does not hold the ticket back (`TestAFailoverListsAVoterWhoseDoorCouldNotWrite`, marked).
- Replacing a liar takes about 15 s and both other replicas, so it can hide a join that comes later than that before the close. By default last call is twelve minutes before it. A liar that keeps one of its entries from ever counting also puts the complaint off.
- A liar's close can leave out logged waiters under manifest 5. Under manifest 6 it can do so by filling the close to its limit with other requests.
