# Witnesses

Superseded by [witness-rule](witness-rule.md), which reversed its main choice and kept the idea.

## The problem

In 0.5.0 two ordinary events lost saved ballots. A restarted replica had to hear all its peers, because its disk might be old.
So in `dead-plus-restart.json` an office stalled with two sound replicas, and 759 ballots with receipts were in no total. And in
`majority-rewound.json` an office that was restored whole sealed a log without 554 receipts. Both need a memory outside the office.

## Options

| option | built | what it is |
| --- | --- | --- |
| Always wait | aef3ecb, removed by 4dbb59f | The design's candidate: every election and entry waits until a quorum of witnesses has synced it |
| **All or witnesses** | 4dbb59f | The same, but what every replica has agreed to counts at once. The witnesses are still told |
| Witnesses that only trail | As the planted bug "a bare majority commits" | Two replicas commit, one dies before its note is out, and the other is rewound. That weakens a promise of 0.5.0 |
| Tell the witnesses while the entry replicates | No | A power cut that the leader does not survive can leave them a position that no running replica has, and the office then stalls with nothing lost |
| Fence a dead replica in the log, or five replicas | No | Neither notices a whole restore |

The two that were built share their witnesses, so "always wait" differs from the design's page in the points under
[Choices](#choices), and in that it does not wait for a third replica.

"Before" is b6cec11. All runs in the first table had two connections for each voter, and were made on an idle 32-core AMD EPYC VM.
The rush is `rush.json` cut to 25 s of arrivals (57,591 voters), three runs each, in turn. The others are one run each.

| | before | always wait | all or witnesses |
| --- | --- | --- | --- |
| Rush: `service_s` p50 | 2.02, 1.96, 1.94 | 2.04, 2.08, 2.11 | 2.04, 1.93, 1.95 |
| Rush: p99 | 5.47, 5.20, 5.16 | 5.92, 5.76, 5.77 | 6.17, 5.09, 5.36 |
| Rush: ballots for a CPU-second | 279, 291, 292 | 277, 274, 276 | 276, 290, 283 |
| `storm.json`: voted, of 210,576 | 209,280 | 209,264 | 209,316 |
| `dead-plus-restart`: voted, of 2,974 | 1,513, of which 759 lost | 2,945 | 2,945 |
| `five-dead-plus-restart`: voted, of 3,068 | 2,616 | 3,025 | 3,021 |
| A follower of every office dead, and every leader restarted: voted, of 2,974 | never ends | 2,945 | 2,944 |
| A region isolated for 7 s: voted, of 2,974 | 2,925 | 2,929 | 2,906 |
| `all-relays-dead`, on a busy machine | ends | never ends; 376 ballots lost | ends |

By the medians, always waiting adds 120 ms to the rush's p50, twice the 60 ms allowed. The winner adds nothing that three runs can show, and
costs about 3% of CPU. Its first run was the worst of all nine at the p99; the generator lagged most in that one, by 0.16 s. Always waiting also
needs a second mechanism for an office whose witnesses are gone, and any such mechanism has the winner's blind spot: an office that goes on alone
cannot later be told from one that stopped.

**The isolated region is the winner's worse result.** Four more seeds gave it 13 to 23 fewer voters each, about 0.5%. It stranded nobody: all
were dropouts who came back after last call, which falls 2 s after the heal. We did not find out why more of them did. With the close 8 s later, on an
overloaded machine, it served between 9 fewer and 42 more. With one connection and the polling station's close, the same cut serves 2,948.

With one connection, `dead-plus-restart` serves 2,942 and `five-dead-plus-restart` 3,035, and neither strands anybody. `all-relays-dead` ends. One run of it
lost nothing, and another 91 ballots, a batch's worth, whose voters the seal counts as not served; the scenario allows that for a run that is held as the relays die. In `majority-rewound` the office stops, says why and seals nothing.

## Choices

- **Nine witnesses in three offices, and a quorum of six.** The design had four in four offices, and a quorum of three. But an office with a dead
  replica needs its quorum for every entry. If a third of all machines fail, four witnesses lack it at two offices in five, where 0.5.0 went on.
  Nine outlast a dead replica in every office of three, or one whole office, and two of them may forget.
- **Raft hears of a majority late.** Holding back the apply, in place of the acknowledgements, would leave Raft with commits that a later
  leader may overwrite, at which it panics.
- **A recovery that misses a peer starts a new term.** A missing leader still counts the old process's acknowledgements, and its next heartbeat
  names a commit beyond the end of the log. That costs an election for each restart while a replica is dead.
- **The claim follows the votes.** Claiming at once saves a round trip, but two candidates of five then split the witnesses, and neither leads. A
  failover in the simulator takes 28 ms at the median, against 17 ms before. `TestFailover` gave a killed leader's successor 60 ms, and 2 of its 100 seeds then missed that.
  We blamed the witnesses' syncs and raised the limit. That was wrong: the tail came from the timing of campaigns, and the limit is back ([brisk.md](brisk.md#the-first-campaign)).
- **One signature on a note.** The design had a majority's. Peers are trusted with the log anyway, so a note only has to keep a witness from
  inventing an entry, which would stop the office for good. That let one replica do the same, so a majority now signs ([liars.md](liars.md)).
- **The later twin wins.** The earlier would be the better one to keep, but the later has taken the links, so nobody can ask whether the earlier
  lives. The loser stays up and silent, since a service manager would restart it and the two would take turns.
- **An official can vouch.** With every replica restarted and the witnesses gone, a power cut and a restore look the same. A timeout would serve a stale
  restore whenever the witnesses boot slowly, and no way out at all would be a new way to lose ballots.

## Evidence

The replicas' storms now also strike the witnesses, leave minorities dead, start twins and cut all power at once, and each ends with a whole
restore that must be noticed. The first 3,000 seeds passed. Of the next 200,000 (from 1,000,001), 28 failed:

| seeds | what went wrong | cure |
| --- | --- | --- |
| 14 | A process that had slept, or missed the leader in its recovery, took its place back from a twin. The leader went on counting the twin's acknowledgements. **Three forked**, ten stopped, and one looped | Such a process deposes that leader |
| 10 | At an office's first start, the long wait for a dead peer began again with each round | It counts once |
| 2 | A power cut tore several witnesses' first write, so they took themselves for replaced | A replaced disk says so in a record |
| 1 | The peer from which a replica was copying died | The replica starts a new round |
| 1 | The test's own fault: the leader found a flipped bit just as it took the last entry | The test lets it restart |

With those cures the 28 pass, and so do 200,000 new seeds, 3,000,001 to 3,200,000, in two hours of CPU. So do 1,000 storms of whole federations with voters,
half of them with the new faults.

Each of 22 planted bugs is caught by a scripted test. Two were not at first. An old leader's late note is harmless once the new leader's first entry has
reached the witnesses, so the test had to deliver it before that. And a restored office that got ready still elected nobody, which hid that it was ready.

A second process with a replica's secrets, started by hand during a rehearsal, cost one election and no voter.

More such trials found a fault that the simulator cannot show, since its links have one connection. A real link can have two, and the first
machine kept the one that its peer had dialled. It wrote on, every answer went to the twin, and no alarm came; a leader then reported old disks.
Ending a dialled connection that was over 5 s old still missed 6 of 45 twins that started together with their office. Comparing the two
processes' certificates needs no timing, and missed none of 60. In 6 of those both machines fell silent.

Two older tests turned out to hold only for their seeds. Before this work, 4 failovers in 1,500 among five replicas split the vote and took 0.4 s, as many
as now, and `TestCommonHangUnseatsNobody` failed for 12 seeds in 100, because it let one disk hang on for a second after the others.

Power loss on separate machines was run once, and lost nothing ([the figures](earlier-figures.md#faults)).

## 201,600 storms of release 0.7.0

168,000 of `TestStorm` and 33,600 of `TestStormAtTheCount`, from seed 2,000,000. All but two passed. In seeds 2032737 and 2112085 two replicas applied different entries. Both federations have two offices, and so three witnesses.
In both, one replica of the office was cut off and a second wiped, while a witness was put back on an old disk without knowing it. The manual allows two such witnesses of nine, and none of three.
Both seeds pass if that one witness keeps its file. The storm limits damage by office, and so does not avoid this; we left it so, and listed the limit.
