# Each door keeps the joins that it has seen

## The problem

A seal lists the voters who asked in time and were not served. It takes them from the log, and only the leader put them there. That gave two wrong answers.

- *failover-forgets-last-joins*: a door gave its ticket at once, and the join then took about 50 ms to reach the log. A failure in that time lost it. So did a time without a leader, or a lost message from the door to the leader.
- *leader-hides-unserved*: a lying leader could leave a join out of the log, even if an honest door had passed it on.

Logging each join is also costly. In a twelfth of the closing rush, joins were 81% of the entries of release 0.10.0.

## What was built

Each replica has a **guestbook**: a small file of the punctual joins that its own door has checked. The ticket waits for that file's sync. The replica hands in the joins that the log lacks, and the followers replace a leader that ignores them. [protocol.md](../docs/protocol.md#the-guestbook) has the rules.

Under manifest 6 every replica already adds the log's waiters to a close. A liar could still have pushed a genuine request out with eight forged ones, so that is mended too.

The file holds what the log's entries of waiters hold: a credential's signed request, and no token. It needs no backup, since a restored or empty file only costs the joins that had reached no log. A rebuilt replica starts with an empty one. It holds no secret, so `secrets destroy` has nothing to do with it.

## The options

`TestWhatAVoterCosts` counts the events of all the simulated machines for one voter. The village has a voter every 3 s, and the town has ten a second. Messages include the heartbeats of the other offices.

| | Village: entries, syncs, messages | Town: the same | The two bugs |
| --- | --- | --- | --- |
| Before | 1.93, 14.0, 102 | 0.93, 2.99, 7.5 | Both |
| **Books, and the leader still logs each join** | **1.93, 15.0, 102** | **0.93, 3.99, 7.5** | Narrowed to the limits below |
| Books only: the leader sends each join to all books | 0.93, 11.3, 91 | 0.06, 3.16, 5.6 | The same, in the few tests that were run |
| Books only: each door keeps its own, and hands in after 2 s | 0.93, 9.3, 89 | 0.03, 1.25, 3.5 | The same, in the few tests that were run |

So what was built costs one more sync for each join, or for each group of joins at a busy door. It saves nothing yet.

The third row is kept in [guestbook-without-entries.patch](guestbook-without-entries.patch), which applies to the first commit of the guestbook. It is not finished:

- The scripts in `line/testdata/waiters.txt` and two tests count entries, and the scripts' fake office has no books.
- A join now spends 2 s in the books alone, where the log had it at once. A new leader must have taken in the books before it refuses a voter whom the last leader had met, and before it closes. The patch has no such wait.
- The keepers get no copy of a book, so an office that loses all its disks forgets more.
- Each replica checks each join's signature, and all three still sync it. One sync would outlast a power cut, but not a power cut that also ends that disk, which 0.10.0 outlasts.

The last row is the cheapest, and is [guestbook-one-sync.patch](guestbook-one-sync.patch). Until a minute before last call the leader logs no join as it comes. Each door's book hands in those who still wait after 2 s, all in one entry. A join then costs the one sync of its own door. This is left to do:

- For 2 to 4 s a join is on one disk, or only in the memory of an added door. If that machine dies with the leader and stays away, she is forgotten, where today that takes a failure within 50 ms. Sending the join to the other replicas without a sync would close most of that gap.
- Only the tests of costs, failovers and power cuts were run, and they pass. Neither the rest of the simulation nor any real process has seen it.
- The scripts in `line/testdata/waiters.txt` have no book, and so still test the old way.
- The sync of the door is 1.0 of the 1.25. Only joins that share a sync can bring that under one. At ten voters a second, that means holding tickets back for about 100 ms, or not having them wait at all.

Two other ways to hold a leader to a join were rejected without being built. A follower could refuse to sign the seal, but the close is in the log by then, so the office would stall for good. It could refuse to store a close that lacks a join, but an honest leader's close can cross a join on its way, and the entry that mends that would wait behind it.

## What went wrong on the way

At first the leader's call for ballots went ahead of the ticket, so that it need not wait for the disk. `TestTheNextLeaderServesAVoterWhomTheLastHadMet` then lost two voters: their devices had said that they had joined, and they left without a ticket. The call now waits behind the ticket.

The new syncs also moved the simulator's random numbers, and `TestNoOutageOfAddedDoorsCostsAPunctualVoterTheVote` then met an older fault of the close. All added doors and a replica pause for 20 s, and a voter truly reports a lull of 3.6 s. When the doors wake they report their pause, and the list then has one interruption of 21 s. The doors shut 47 s later, which is 2 s past the test's limit.

We first blamed the merging of the two reports. But that is by design, and costs at most the longest way back, which is 40.2 s there. The other 6.8 s came from the joins that had lain unread in the paused doors. Each seemed to have a round trip of 20 s, and the leader lengthened the way back for so slow a line. It now ignores a round trip that overlaps the trouble of the door that measured it. That alone did not help in 7 of 15 seeds, since the joins came ahead of the door's report. So an added door now reports as soon as it has a leader again (`TestAPausedDoorDoesNotPassForASlowLine`).

## The check

A model that had not written the change read it, and tried it in the simulation and in tests of the book alone. It did not try it on real processes. It found and mended the following.

| What was wrong | The rule now |
| --- | --- |
| A slow disk held a voter's invitation for up to 500 ms, which is more than a run allows her. Other frames let the ticket out before the sync | All frames wait behind the ticket, and for at most 50 ms |
| The file started afresh only when the book was empty, which at a busy door it never is. It would have kept every join of the day | A record's slot is used again. After 600 voters at ten a second the file has 125 records, and 596 without that |
| One lying follower could hand in a latecomer's request after the doors had shut. The leader logged it, and a logged waiter is served | The leader logs none while the doors are shut, and only lists it |
| A slow log had every waiting join sent to all replicas every 2 s, and so added work to an overload | A join is handed in only if it is still lacking after the entries that were waiting have been applied |
| An honest leader proposed a join once, and never one that it believed to be logged. Under manifest 5 a voter's ninth request pushes out her eighth, so by our reading one voter could have had that leader unseated | The leader proposes a join for as long as it is missing. Followers complain only under manifest 6, and only before the closing time |
| A book took no join after the closing time, and an added door kept none | Books take them, since the leader now judges whether the doors have shut. An added door sends its joins to all replicas |
| A liar could fill its close with copies of one request, and so leave no room for the log's waiters | Such a close says that voters are uncounted |

An honest leader can still be unseated if both followers keep applying entries, and yet stay over 10 s behind it. That costs one election, at most every 12 s. We did not produce such a run.

## What no rule can mend

**A join that reaches no disk.** In one run, a voter's join arrives at a door, the office loses its power before any write ends, and she never comes back. In the other, nobody comes and the power goes at the same moment. The disks are the same afterwards, so the seals are. What holds is that she has no ticket, so to her the office was simply down, and it serves her if she goes on trying (`TestAJoinThatReachedNoDiskGotNoTicket`). The same argument covers a join that has reached only a machine that stays away until the close, a disk that fails, or the memory of an added door that dies with the office. In those cases she may have a ticket. Withholding it would list nobody more, and a disk at an added door would only shorten the time in which this can happen.

**A join that only the liar has seen.** In one run, a voter reaches the lying leader's own door, which drops her join, and she gives up before her device tries another door. In the other, nobody comes. No honest machine gets a different byte, so no rule of theirs can list her. What holds is that she is served if she goes on trying (`TestALeadersDoorCannotKeepOutThoseWhoGoOnTrying`).

A model that had not written these two arguments has checked them, and both hold. They are now limits in [guarantees.md](../docs/guarantees.md#limits).

## What could still be mended

The rest of *leader-hides-unserved* stays a known issue, since an honest server has the join and the runs therefore differ (`TestALeaderCannotHideAVoterWhoComesJustBeforeTheClose`, marked).

- Replacing a liar takes both other replicas and at least 12 s, and they stop complaining at the closing time. By default last call is twelve minutes before that, so a punctual voter comes so late only after an outage.
- A liar that keeps one of its entries from counting puts the complaint off. It serves nobody meanwhile.
- Under manifest 5 nobody complains, and a liar's close can leave out logged waiters.

One rule could narrow the first two to the time of a message: a close counts only if a majority of the replicas has signed it, and a replica signs none that lacks a join of its book. It was not built. It changes the entry of the close, and adds a round trip to every total. Having a replica file a leftover join as a notice does not work, since a notice is another signed format, and also goes through the leader.
