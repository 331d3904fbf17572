# An unnoticed restore, and one replica that lies

Superseded in part: [witness-rule](witness-rule.md) replaced its answer to restores, and [forks](forks.md) its answer to a forked log.

## A restore that four witnesses did not know of

In `restore-unnoticed.json` six witnesses are down while the office, with all its replicas, saves 300 to 400 ballots. It is then restored. In 0.6.0 it went on
once four witnesses had answered, and those were the near ones, which knew nothing. Four are enough only for entries that a quorum holds, and an entry that every
replica has needs no witness at all. The far witness did answer, 80 ms later. By then the log had a later term, and logs are compared by term first.

| option | |
| --- | --- |
| Wait for all nine, always | One dead witness would keep an office down after a power cut |
| Make every entry wait for a quorum | Measured and dropped in [witnesses.md](witnesses.md) |
| Wait 1 s for all nine, if no peer has recovered | Built. It mends the scenario, but not a witness that is slower |
| Stop whenever a witness knows of an entry that the log lacks | An entry that never counted may rightly be lost, so this would stop sound offices |
| The same, for entries that are known to have counted | Built. A note now says how far entries count, and a witness is told nothing before it has said what it knows |

The price is 1 s when a whole office restarts while a witness is down. The scenario now ends with the office recorded as failed, and no violation (one run).

**A wrong guess.** A restored office can take the same term again, and its new entries then have the old ones' positions. We first had the leader of that term notice
that another process had led it. The test showed its followers simply electing the next, which cannot tell. Now an office that goes on without a witness skips a
random number of terms, up to 65,535.

It is still unnoticed if the only witnesses that know stay away until the seal.

## One message that stopped an office for good

A follower could tell the witnesses of entry 2⁴⁰, or its peers of the last term there is. Both outlived its replacement.

- **A note needs a majority's signatures.** Each vote and acknowledgement carries one, so it costs no round trip. The signers need not have reached the same entry; the note is for the least.
  Having witnesses check only claims would be cheaper, but a leader could then overwrite what they know with junk. Letting each follower tell the witnesses itself triples the messages.
  Checking made the package's short tests take 97 s of CPU in place of 41. Nine witnesses answer with the same note, so a process now remembers what it has checked.
- **Terms have a ceiling that grows with the clock.** A limit on each jump fails for a wiped replica, which must believe any term. A fixed ceiling can be jumped to.
  This one grows by one each microsecond, so a liar who jumps to it costs an election no more than the skew between two clocks.
- **A recovery does not copy over what it has applied.** Otherwise a liar's invented log would replace the true one on a disk that restarts.
- **A child pushes its seal until a majority of the parent has acknowledged it.** One acknowledgement used to end that.

Not mended: a lying leader can still keep an office from working until officials switch it off.

## A leader that forks the log

It gets receipts with one follower, and a seal without them with the other. Three replicas cannot prevent that, so the aim is to catch it.

The first follower's word is no proof, or one liar could fail a sound audit. A receipt is, but only the leader and the voters held one. So the leader now signs first,
and a follower gives its signature only for the leader's. That adds no hop, since the leader's signature travels beside the news of the commit. It costs a follower one check and about
300 bytes a run. The audit asks every replica for what it holds, and checks the signatures only of what contradicts the seal.

Keeping the proof in the parent's log would outlast a restart, but a follower does not know which of its runs the other log lacks, and the parent cannot judge that. So
the proof is in memory: after that follower restarts, only the voters' receipts show the loss. With encrypted choices the holders record one closing, so "two seals" becomes two closings, which the audit takes as proof too.

The alarm needs no parsing: two replicas each insist for 10 s on a body of the same purpose that the other does not sign. One that is merely behind never does.
