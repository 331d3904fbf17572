# Doors as processes with no state

## The problem

About two thirds of a replica's time at a large office went to its voters' connections, and three machines have only so many packets and descriptors. Three replicas of eight cores carry 8,400 voters a second.
A city of five million needs 21,000.

| Option | Outcome |
| --- | --- |
| More replicas | Each costs the leader a copy of the log. In 0.6.0 five carried 8,200 a second where three carried 7,200 |
| A TCP or TLS proxy in front | Not built. The replicas would still hold every connection, check every join and send every beat |
| Runs that followers coordinate | Not built. It would lift the leader's limit, which only doors let us reach |
| **A replica's door as a process of its own** | Two carry 9,700 a second, five 14,000 and eight 23,000. [city](city.md) has the runs |

## The design

An added door runs the package that a replica's door runs, behind the same port, lobby and [gate](gate.md). Each replica tells it the leader, the term and the closing times at every tick, and it trusts that word only briefly.
It has the public roll and a key of its own. That key counts toward no majority, so it can sign no receipt.

**Doors are in the manifest.** The page must know where to dial, the leader whom to link with, and the close for whom to wait. One list gives all three. The price is that officials name their doors before the freeze.
A door that is named need not be running, so they can name more than they expect to use.

**Voters choose at random, so that all machines are equally busy.** A follower spends about 0.2 of a door's cost on every voter of the office, and the leader 0.4. So the replicas' shares shrink as doors are added. From five doors on, no voter dials a replica first.

**A voter tries other doors before the replicas,** or those would get all the voters of a door that failed. It tries only a few, since the close waits for as long as a round of them can take.

**A door holds at most its part of the leader's line.** Beyond that, voters wait at the door, where it is cheap, and get beats for up to 7 s.

## What it costs

- The office's CPU for a voter does not rise: 1,720 µs without doors, 1,640 with five and 1,620 with eight.
- Every frame crosses one more link. The p50 of service was 0.58 s with eight doors.
- A door of eight cores does about 7,000 handshakes a second.
- `scenarios/faults/doors-fail.json` kills doors, and loses nothing.

## Left open

The monitor and `check` do not watch added doors. Each serves `/healthz` and `/metrics`.
