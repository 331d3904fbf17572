# One rule for witnesses

Superseded in part: [keepers](keepers.md) gave the witnesses a copy of the log, and [forks](forks.md) made their quorums stricter.

[witnesses.md](witnesses.md) chose not to wait for witnesses while all replicas keep up, and patched what that let through case by case. Restores still lost ballots, and the log could fork.
We now took the option that it had turned down: **nothing counts before witnesses hold it.** [docs/storage.md](../docs/storage.md#keepers) has the rule.

## Choices

- **One office in full, or a majority of each.** Two quorums of two thirds can share only old disks. A whole office and a majority of it cannot. Writing with one office lets a town close when its holders are dead, which is why the parent is now a witness.
- **The price is the reading.** If any one office can hold a note alone, a restart must hear from every one. After a blackout of the whole federation, an office that stays dark holds up those that it is a witness of, until an official vouches. 0.7.0 went on there, and could not tell it from a restore.
- **An orderly stop pays less.** If every disk ends with the same stop, the office can have gone on only by an election after a whole restart. That claim goes to most witness offices, so most of them can rule it out. A power cut leaves no such record.
- **A recovery may miss a peer.** The first design had it hear every member, which stalls the likeliest fault of all: a power cut after which one machine stays down. Reading the witnesses in its place is not enough by itself.
  A candidate that is cut off can still hold a vote of the dead process for a higher term, and claim that at other witnesses. So such an election leaves a *fence*, and whoever has no entry beyond the fence must read too.
  We weighed a leap of terms, which a half-written leap defeats, and a second round of votes, which slows every failover and does not stop twins.
- **Lists leave out witnesses, not followers.** See below.
- **No witness is "partial".** The design marked a witness that had recovered without one of its peers, and did not count its office as read in full. After a blackout in which machines boot a second apart, every office would be marked, and none could start.
  So one gap is left: two disks of one witness office lost with no moment between at which all its replicas were in touch. Or that office is restored. An office that lacks a replica [outlasts one such office](bugs/witness-office-restored-too.md), if it has three. One that is restored too does not.
- **A new office is ready before the opening,** without witnesses, because offices are set up one by one. It confirms nothing until they are there.

## What failed on the way

- **The first lists left out silent followers,** so that a restart need not hear them. A model that tested real processes stalled an office for good with one failing machine: the leader lost its uplink and a follower, listed that follower, and died.
  We let a fence overrule such lists, which worked and took four more rules. Then the same check showed that a power cut stalled an office whenever each witness office lacked a replica. Listing those witnesses cures both, and the followers' lists went.
  Our storm had excused the very state that the check found.
- **Stored offices of earlier releases did not start** with one witness office gone, since their logs have no list. A log without a list is now read, and written, by most witness offices.
- **A replica that was left out answered every other round** of a recovery, so the rounds never agreed, and came so fast that the witnesses were never asked again.
- **Numbers of processes went by the clock,** and a replica whose clock had fallen to 1970 refused its peers'.

## Evidence

`replica.TestModel` searches an office of three with two sound witnesses, within four terms, two restarts and two entries. It has no twins, and takes the quorums' overlap as given.
The rules hold in 1.8 million states with one old disk at a time, and in 2.1 million with restores. Each of five weakenings loses an entry. With three entries the first search held in 36 million states, and we did not finish the second.

About 57,000 storms ran while the rules changed, 21,000 of them on nearly the final code, and none lost an entry or forked a log. Models that tested real processes still found three unnoticed restores in the rules for orderly stops and for `vouch`, whose cases the storms are too coarse to reach.

We did not measure the cost again. The earlier trial of always waiting added 120 ms to the median of a rush.
