# A rehearsal that did not recover

## The problem

The scenarios refused three of five landings. `checks/shared` has 60 replicas and one process of voters on six cores, and once it fell behind it stayed behind.
We gave its offices 170 voters a second on four cores, which took 2.4 of them, and ran 100 busy loops beside them for 10 s. With 0.8.0, 41% voted, 1,599 were in no count, and the rehearsal exited with 0.

In the 22 s that we counted, 9,007 of 12,600 connections were given up before any door had spoken. Getting in took 7 to 10 s, and most dials had 5 s. So a voter paid for three handshakes at a time and used one at best.
The kernel shares cores among threads, so the voters got about one core, and the replicas spent the rest on those dials.

## What each change gained

Each figure is one run of 0.8.0's code with only that change. The machine had other work, so the same load took 2.2 to 2.8 cores before the loops began. That decided more than most of the changes did.

| change | voted, at 170 a second | at 200 |
| --- | --- | --- |
| none | 41%, 99% | 98% |
| A dial that took over 3 s ends the others, and gets twice as long again | 98% | |
| that, and a replica multiplies its backlog by its wait for the kernel | 65% | 27% |
| both, and later dials are given as long as the last took | 99% | |
| The voters may use four threads for each core | 99% | 97% with the first two, after a minute of backlog |
| **The voters are a session of their own** | 99%, and they never lagged | |

We kept the first two and the last. With those three and lodging, at 170 a second, 99.99% voted in three runs of three.

**The two changes to the product did not end the collapse, and we could not measure a gain from either.** Each removes a waste that its test shows, and both failed together twice.
Even in the collapse each replica saw only about 20 dials a second, and used a twentieth of a core. A replica that shed load so early would throttle any real office on a shared host. So ours only becomes *behind* sooner, by a factor of at most four.
We dropped the memory of the last dial, since it can delay a failover beyond the time that a close makes up. More threads gave the voters no more than 1.3 cores.

Linux shares cores equally among sessions, so a session gives the voters up to half when they need it, and takes nothing when they do not. The replicas are then the ones who are short, and they have a lobby for that.
It also shields the voters from the busy loops, so that run now starves only the replicas. `checks/shared-standstill` stops both for 4 s.
A cgroup that controls the CPU overrides sessions, and there the voters get no more than before. We did not try a lower priority for the replicas, which would put them behind every other test on the machine.

## A collapse is no pass

Lag alone is no collapse, since a standstill of 4 s gives that much and everybody is served. Unserved voters alone are none either, since some scenarios keep them out on purpose. So it takes both, and offices with pinned cores are left out.
We first divided by all voters, and so missed a collapse in which nine in ten were a pinned office's.

## Voters who began late

A test had excused voters who were due by last call and whom the generator started after it. The town has 150 a second up to that very moment, so a lag of a millisecond makes one in about every seventh run.
The client already takes the time of Cast from its caller, for slow phones. Simulated voters now give their scheduled arrival, and the test excuses nobody.
