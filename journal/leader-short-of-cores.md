# A leader whose machine is short of cores

## The question

This was written down before any machine was borrowed. In [one run](power-cut-again.md#what-the-third-run-showed), a city served a third of its voters as they came, because its leader's machine had lost 45% of its time. Does a handover to a replica with idle cores end that, and does it move any lead that should stay?

It takes machines that have a hundred replicas each and differ in their load, so one region on twelve machines is the smallest that can answer it. Busy loops of the highest priority take four or five of the eight cores of one of the city's machines.

## The sign

| Option | Why not, or how it did |
| --- | --- |
| The leader's turns are long | On a shared machine its followers would always look better, and the lead would flee from its own load |
| The machine's stolen time | It misses other programs on the same machine, and it would move every leader there |
| The leader turns voters away, uses more cores than are idle, and a peer has more idle than both | **It failed on the cluster.** A starved leader uses little: its turns took all of the time, and it handed over in none of 45 s of collapse. That run was stopped at 66 s by a slip, so this cause is inferred. [The patch](leader-short-of-cores-by-use.patch) |
| **The same, but the leader's turns take half of the time, and the peer has a quarter more** | Chosen |

A leader counts its own work among the cores that it has, and a peer offers only its idle ones. So one office never trades the lead between equal machines, nor among replicas on one machine.

## The runs

One region has 2,932 voters a second for 150 s, of whom 860 are the city's. No machine loses power. Each column is one run.

| | Before | Before | First rule | Chosen rule | Chosen rule |
| --- | --- | --- | --- | --- | --- |
| Busy loops | 4 | 5 | 4 | 5 | 4 |
| They ran beside the city's | leader | leader | leader | leader | follower |
| Stolen from that machine | 6% | 6% | 22% | 2% | 2 to 10% |
| The lead moved | never | at 69 s, by an election | not by 66 s | at 30 s, by the new rule | never |
| The city's worst ten seconds, in voters a second | 91 | 362 | about 50 tokens | 564 | over 800 |
| `service_s.p99` of the region | 34.0 s | 14.1 s | stopped | 7.2 s | stopped before its audit |
| The city closed, after the closing time | 69 s | 30 s | | 34 s | |
| Handovers among the 156 offices | 0 | 0 | 0 | 1 | 0 |

The three runs that ended counted everybody who stayed, with no violation. The runs differ a good deal by themselves, so they show that the rule fires where it should and nowhere else, more surely than they show its gain. They took about 50 core-hours.

## What is left

- **No run had a power cut, capped links or a waiting room,** and the full size has not been run with this rule. A room that holds voters back may keep the leader from turning any away, and the rule then never fires.
- **Three cases that a model found by reading, and that nobody has run.** Two overloaded leaders on one machine each take the other's work for a stranger's, so both can move to the same machine, and back about every 34 s. A successor is not asked whether it reaches the keepers and relays, as with a full link, so one that does not must hand back. And a follower in a container offers its host's idle cores, whatever its quota.
- **Overload is listed as `down`.** A door's trouble includes turning voters away, and spans that follow each other count as one. Once most doors have had some, the whole span is entered as `down`. The first run's seal lists 163 s, although the city served everybody in 110 of them. That is open, as *overload-is-listed-as-down*.
- **A report that never ends.** In the second run a town of 22,415 voters, on three machines without busy loops, logged "voters went missing together" as its last voters left, and waited until 100 s after last call. That alone made `total_s` 96 s. It looks like *lost-goodbyes-pass-for-a-blackout*, with the dropouts of a last batch for its victims.
