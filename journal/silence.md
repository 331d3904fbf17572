# Noticing a silent machine

Superseded in part: [brisk](brisk.md) replaced the leader's silence.

## The problem

A killed process closes its sockets, and everyone knows at once. A paused or cut-off one says nothing. In 0.5.0 a voter took 3 to 4 s to turn away from it,
and `silence.json` gave a `service_faulted_s.p99` of 4.4 s even without phones and links.

## Beats

The door repeats the voter's ticket whenever it has sent nothing for a beat, and a voter leaves after two. A fixed short beat would wake a villager's phone three times a second
for minutes. A fixed long one is what we had. So the beat grows with the connection's age, from 300 ms to 1.5 s. Both ends know the age, and nothing is negotiated.
At a busy office a connection is young, and most beats are replaced by the run's own frames.

**Short beats fed a collapse.** On a machine with several times more work than cores, doors were merely late. Each voter who took that for silence dialled up to three
replicas, and every dial cost a handshake, so the load outlived the rush. A voter now doubles its patience and its stagger with each silence, backs off from the second on,
and adds the time that the line took to open. With half the cores that it needed, `rush.json` then ended with a p99 of 61 s, 99.0% voting and nothing lost.
Cryptography also runs one job to a processor, so that beats do not wait behind it.

## A silent door held up its whole batch

The first full run of `silence.json` gave 3.30 s. We had expected the tail to be elections. Its worst part was followers: a third of a batch sat behind the silent door, which
set off the rule that waits longer when over a quarter are late. The step took 2.4 s. Those voters had come back by another door after 0.9 s, and were refused
as *reserved* twice.

| option | |
| --- | --- |
| Count lateness for each door | A small office has all its voters at one door, and would lose its guard against stalls |
| Move the voter's seat to the new connection, and send the step again | The client would have to keep a half-made run across connections |
| A join with the same ticket takes the voter out of a run that lacks its vector | Chosen. It needs no timer, since the voters do the noticing |

On the same seed the p99 fell from 3.30 to 3.07 s, and the longest from 5.75 to 4.35 s. That is one run of each.

## What is left

On a starved machine a door is sometimes late enough to pass for silent. Just after last call that can cost a voter the final batch: 3 to 24 of Molise's 128,185 on 14 cores, and none on 32.

The slowest 1% are now two groups of like size. Where the leader is silent, an election starts after 1.5 s, voters need about as long to notice and dial again,
and the rerun takes 1.1 s. Where a relay is silent, the leader takes 0.6 s to give it up, and the void waits 0.5 s for that relay's pledge.
On three new seeds the p99 was 3.43, 3.31 and 3.47 s, so the target of 3 s is missed. We tried to shorten both, with one run each on the seed that gave 3.31 s.

| | faulted p99 |
| --- | --- |
| Ask the relay for a sign of life with each request to mix, which saves 250 ms | 3.25 s |
| That, and an election after 1 s of silence, with a heartbeat every 330 ms | 3.00 s |

Neither gains a tenth, and the second adds half to Raft's heartbeats and lets shorter stalls unseat a leader ([failover.md](failover.md)), so neither stayed. A faster election helps little, because voters
need as long to come back, and because a silent leader is some other office's silent relay. Getting near 2 s would take faster beats too, and beats are what fed the collapse.
