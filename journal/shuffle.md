# The shuffle

Superseded in part: [one-round](one-round.md) replaced its rounds and shares.

**Decision:** a DC-net of power sums on a sparse ring, whose result is kept as a polynomial and never
factored. [docs/shuffle.md](../docs/shuffle.md) has the protocol, and [dropouts.md](dropouts.md) the
choice of how to survive dropouts.

## The problem

A hundred voters must each get a token that their office cannot trace, in about a second, at 40,000 voters
a second overall. Every follower and every auditor must be able to check that no more tokens came out than
voters went in.

| option | why not |
| --- | --- |
| A chain of onion shuffles, as in CoinShuffle | A round trip for each voter, in series, and any dropout restarts it |
| Blind signatures | Cheap, but an office could mint tokens unseen, and the voters do not mix jointly |
| A DC-net with a pad for every pair, as in DiceMix | 99 key agreements and 99 signature checks a voter. At 33 and 23 µs each, that is 5.5 ms before any recovery |
| The same with 24 neighbours | Chosen. It costs a stated limit of seven colluders |

DiceMix extracts the polynomial's roots. We do not need them: a token is valid if its tag is a root, which is
one evaluation, and the degree bounds the number of tokens. So there is no factoring, and no second round to
carry payloads. What replaces the usual "everybody confirms" round, which would be one more chance to drop
out, is a commitment before the vector and one spare power sum.

## Figures

```
go test ./shuffle -run xxx -bench . -cpu 1
```

One core of a 32-core Xeon VM at 2.8 GHz, on the first complete version. A batch of 100 with one lane and a
roll of 12,200 loses two voters at each of the two steps. All figures are per voter.

| | |
| --- | --- |
| a lone voter | 2.36 ms |
| a simulated voter that shares checks and agreements | 1.13 ms |
| the leader | 0.112 ms |
| a follower or an auditor | 0.025 ms |
| the relay | 0.001 ms |
| received / sent on the named leg | 11.3 / 2.6 kB |
| transcript | 1.7 kB |

A blame takes [about 45 ms](audit.md#jammed-runs), and its evidence is 282 kB. X25519 is most of a voter's time and of blame's.

## Decisions

**The transcript holds seeds, not rebuilt keys.** With keys, each follower and auditor would repeat 24 key
agreements for every missing voter. At 33 µs each that adds 16 µs a member at 2% dropout and 63 µs at 8%,
against 25 µs for all the rest and an audit budget of 83 µs a ballot. The seeds need no proof, since a wrong
one adds a pseudorandom vector and the sum then fails its check. With no agreement to repeat, the transcript
needs no joins either. The cost is 768 bytes for a missing voter instead of 16, and that an audit cannot see
whether a join was seated twice.

**One signature a member.** The vector's signature covers the run id, the place and the list, and the list
covers every commitment. So it alone proves consent, and that all commitments were fixed first. Checking
joins and commits too would triple the cost.

**A pad secret is one field element.** The X25519 secret is its hash with the credential. Shares and their
hashes are then 16 bytes each, and Shamir's scheme uses the field that is there anyway.

**Shares are masked under mail key × mail key.** Pad key × mail key would let one opened pad key prove what
its owner dealt. But it is a different agreement in each direction, so simulated voters could not share it, and
a recipient's mail key would still have to be opened to convict a silent dealer.

**The relay reports spoilt shares.** A dealer can give one friend a false share that matches its hash. The
friend returns it, the key fails, and both stay silent in blame, where the other 23 shares are consistent and
nobody is named. The twelve shares that failed are themselves the proof, so the relay passes them on. They
also show who was present, so the office never issues a run in which it has seen one.

**Blame rebuilds the silent's keys itself,** from the commits and the opened mail keys. The relay then has
nothing to do in blame but forward, and the evidence needs nothing that the relay vouches for.

**A vector that breaks its commitment is a dropout, not a jam.** Naming its sender would take a void run and
a blame. Recovering its key costs the others nothing.

**Invitations carry multiproofs.** Twenty-four separate paths in a roll of 12,200 would be 10.7 kB. Sharing
their upper hashes leaves about 6 kB.

**The ring's order is a hash of all the joins, and nobody checks it.** Checking would need the whole roster at
every voter. An office that wanted a given order could grind for one anyway, so the guarantees are made for
any order. The hash is there so that voters cannot choose their neighbours.

**Cheats are made by rewriting frames.** `shuffletest.Cheat` sits between an honest client and the network,
and signs what it alters. The member has no switch for misbehaving.

## What a lying leader can do

Each member answers each step once, checks the crowd each time, and accepts only a status and an outcome that
follow from the list it signed. That stops the cheap tricks. Three lies were left, which we had put down to an
office that lies as a whole. When we wrote them as tests, the leader managed each alone:

| lie | what we had wrong |
| --- | --- |
| Name a member missing, get its key, and count it | Nothing. It needs a member who is away from the relay, which forgets a status once there is an outcome |
| Give a run two outcomes | We thought that it took a lying majority. Raft trusts its leader: one changed byte in an append gives two followers different logs, and each makes a majority with the leader. Nor need keys be opened. If the rest hear *void*, the one ballot that comes is the victim's |
| Seat joins again whose keys were opened | It takes 12 neighbours and not 24, since opened mail keys unseal the victim's shares. The transcript is valid, and the blame may come before or after. Followers take a blame without proof, so the leader needs no jammer |

| option | why not |
| --- | --- |
| A second mask on each vector | One more round in every run, and a new transcript. It stops only the first lie |
| The relay refuses an outcome that contradicts its status | The member who is away may come to another relay, or after this one has forgotten |
| A majority signs the status, and the log checks the joins | Two majorities of three may share only the liar. Whatever rests on the log falls to the second lie |
| All replicas sign | One dead replica stops the office |
| Every replica that the relay can reach pledges, in memory | Chosen |

Three replicas cannot outvote a liar while one of the others may be silent, so the choice was which to give up. With
pledges a silent replica costs 500 ms once, and it takes a lie and a second fault together to link anybody.

Transcripts hold no joins, so the entry that issues a run now also has their hashes: 3.3 kB beside a transcript of
170 kB. A false seating does not void the run in the log. The log could not tell a liar's entry without one from
an entry of release 0.1.0, and a replica can: it knows what it found at its start.

Not solved: the leader states the hold and times the invitations, and can split a batch with either. We worked that
out from the code, and have no test of it beyond the control without a hold in
[docs/evidence.md](../docs/evidence.md#measured-privacy).
