# How much one office carries

## The problem

A city of five million is one office. We wanted 12,000 voters a second from three replicas of eight cores, and the 21,000 of
`city.json` with machines added. **We showed neither.** The most that an office has carried at a p99 under 2.5 s is 7,200 a second,
and a second run at that rate collapsed.

The runs were of `city.json` at other rates, on AMD EPYC VMs of eight cores, with each of the city's replicas on its own machine.
Their network passes through a tunnel that has one thread, and their speed moved by a third within minutes. Each figure is of one run.

## Where the limits are

| limit | voters a second | how we know |
| --- | --- | --- |
| The tunnel, for three doors | 6,000 to 8,000 | It begins to drop packets at 75,000 to 110,000 a second, and a connection takes 34 |
| The tunnel, for five | about 8,000 | The same at the followers, while the leader's passes 26 KB a voter |
| The processors of three replicas | about 17,000, by arithmetic | Together they spend 1.4 ms a voter. One core each served 2,400 a second, and two each 4,000 without strain |
| The leader's turns | 15,000 to 18,000, by arithmetic | They take 55 µs a voter with three replicas, and 66 µs with five, under the one lock |

The profiles are of runs at 9,600 and 12,500 voters a second who had no distance, and so needed fewer packets. About two thirds of a follower's time goes to
its connections. The leader's largest item of its own is opening envelopes, at 17%. Examining entries is 9% of a follower and is no limit. Writing the log is 3 to 7%.
Nothing in the leader's turns stands out: they are spread over joins, vectors, Raft and applying entries.

| option | why not |
| --- | --- |
| Doors as separate processes without state | Not built. They would lift the first limit. But 21,000 voters a second are beyond the leader's turns, and need some 6 of its 8 cores, wherever the doors are. The city needs runs that followers coordinate as well |
| Five replicas | Measured. Each added door also costs the leader a copy of the log, so five carried 8,200 a second at a p99 of 2.6 s, where three carried 7,200 |
| Fewer packets | By our count beats are 5 of the 34, and they are what makes a failover quick. Sending the ticket with the upgrade's answer would save 2 |
| Declining browsers' ML-KEM | By the profile it would save 7% of the office's time |

## Collapses

We had expected one cause and found three.

**Too many jobs at once.** Each step of a run started a goroutine, and Go shares the processors among all of them. At an overloaded leader, beats
waited behind hundreds. Voters took the door for dead and left their runs. Now such jobs queue, one to a processor, and a queue holds newcomers in the lobby (44143c5).

**Limits that counted runs.** A run with 32 referenda has 16 times the bytes of one with two. So many started at once that their vectors overflowed a door's
link to the leader, which then dropped all that door's voters. The limits now count lanes (69f10eb).

`faults/overload-32.json --pin A=1`, on six machines:

| | runs issued | void | seconds from the close to the total |
| --- | --- | --- | --- |
| before (3e70576) | 157 | 69 | 20.2 |
| jobs queue | 172, 180 | 101, 47 | 20.4, 18.8 |
| and limits count lanes | 114, 117 | 2, 3 | 14.4, 13.0 |

The first change ended the voters' timeouts on silent doors, and by itself saved no runs here. On one busy machine it took the voids from 112 to 29, and the total from 38 s to 19 s.

**A network that gives way before the processors. This one remains.** Offered 11,500 voters a second, three replicas of eight cores fell from 5,800 a second to 300,
and stayed there with half their processors idle. The lobby watches the processors, so it let everyone in. The office's own links then lost packets along with the rest.

No rule at the door would cure it. A browser cannot tell a busy replica from a dead one, so it tries each, and then again after 1, 2, 4 and 8 s. We counted seven dials for each voter
beyond capacity, at some seven packets each. Being refused thus takes more packets than being served, and every refusal takes from those who could have been served.
Only a much longer back-off would change that, and it would slow every failover. So an office needs a network that outlasts its processors.
Where it has one, it holds: see below. The run with 14 servers that collapsed under an earlier release had the same tunnels, and twice the connections. We think that it was this, and did not repeat it.

## Three times capacity

With one core for each replica an office serves 1,850 voters a second at a p99 of 2.2 s, and 2,400 when it is never idle. We offered it 6,900 for 20 s.

| | served a second meanwhile | of 1,850 | of 2,400 | lost |
| --- | --- | --- | --- | --- |
| 85bb5d7 | 1,890 | 102% | 79% | 0 |
| with limits by lanes, on another seed | 1,500 | 81% | 63% | 0 |
| and with the lobby's wait counted | 1,660 | 90% | 69% | 0 |

The rest of the core goes to accepting and closing some 10,000 connections a second. The tunnel was at 80 to 94% in the first two runs.

## Who is told what

- **The wait in the lobby** was in nobody's count, since a join is written before its dial. Once the line stayed long, 570 of 11,100 voters who had asked in time were told
  *closed*. The door now adds that wait to the ticket, and two runs had 20 and none.
- **A rehearsal gave up on 25 voters** who were in a back-off of 8 s, because it ended after 5 s without an answer. It now waits out the longest back-off.
- **A full door** refuses without a ticket, yet the client reported that it had joined. It no longer does. A voter who gets no ticket before the closing time is still not served.
- **Latecomers told *stranded*.** A door dates a ticket two and a half round trips back, and a stall at either end looks like a long round trip. We bounded the guess, and
  that cost voters on slow lines their place at last call, so it was taken back. The queue of jobs keeps the door's own stalls short. A voter whose own device stalls
  during the handshake still gets the benefit of the doubt, which a rehearsal with a starved generator can report as a violation.

## The whole federation

`lanvale-rush.json` ran once, at 69f10eb, on 52 machines for servers and 52 for voters, which were about 60% busy. No office of it comes near these limits. It saved 45,300 ballots a second
for 120 s at a p99 of 2.13 s, and had its total 1.58 s after the close. Its faulted p99 was 6.32 s, against a target of 4 s. The slow batches that we found at offices whose leader was killed were all in villages. Most had
35 voters, and began 10 to 55 s after the last of them had come. That looks like the reserve for the final batch, but we did not confirm it.

## After the leader's death

Voters went through the replicas in one order, so all of the dead leader's share, and all that the new leader held back, went to the same follower: 4,100 joins a second, where
the others had 1,600. Each voter of a large office now has its own order (dfff94e), and the four had 1,290 to 1,440.

Five replicas came through at 5,300 voters a second with a faulted p99 of 3.2 s, and three at 4,300 with 2.6 s. At 6,700, five had 4.3 s in one run, and met the tunnel's
collapse in another. The old leader's return is the harder moment, since the new one must send it all that it missed.
