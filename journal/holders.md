# Holders

Superseded in part: [vote-secrets](vote-secrets.md) removed `--second-sum`, and [a deal now needs confirmations](bugs/lying-dealer.md).

## The problem

Encrypting the choices helps only if nobody can decrypt more than one sum. An office that has its own key reads every ballot. One that
can have two sums decrypted subtracts them. So part of each key lies with other offices, and they must agree on one sum for each office and
referendum, through crashes and restores, with no ceremony for officials and at most 0.3 s more until the total.
[keys.md](../docs/keys.md) describes what was built. It buys secrecy and lets the run lose a round; by itself it only costs.

## Choices

Only the option in bold was built. The others were weighed on paper, by counting messages.

| question | option | why, or why not |
| --- | --- | --- |
| Who signs for a holder | **Each replica answers, and the office joins the signatures** | A holder then has no timer, no leader's part in a deal, and no state but its records |
| | The holder gathers its own majority | One more hop, and a collection to retry |
| How the records reach whoever gives the share | **Through the office** | Four hops between offices, on the links that its witnesses already keep open |
| | Holders send them to each other | Three hops, on links that need not exist yet |
| | Each record carries a piece of a lock on the share | Two hops. But it needs two holders with the seed, so a false deal would end the count even with the dealer willing |
| Where the opening is kept | **In the office's log, before the seal** | One sync and three hops inside the office. Every replica then serves the same proofs, and never needs a holder again |
| | Each replica asks for itself | No sync, but a replica that restarts after the holders are switched off could not serve its seal |
| What a device accepts | **A set that a majority has signed** | Two more signatures to check. A lying door cannot hand out a second valid set, so the device never has to fetch again after a roster |
| | Any valid set, which the roster then names | Safe too, but one door could then keep a voter out of every run |
| Confirmations | **Asked for when somebody reads the status** | A holder keeps nothing of a deal, since the locked seed comes with each question. So a confirmation only informed officials, until [adopting a deal came to need one](bugs/lying-dealer.md) |
| | Asked for at once, and kept in the log | An entry and a retry loop for each dead holder |
| Two holders, in a federation of three offices | **The parent's record decides** | With "both", a dead neighbour would stop the count. Any two majorities still share a holder |

## Two holes in the design

Both were found while writing its attacks as tests. Each now has a test and a control.

- **An office's secrets gave its running count.** The requirement was "all of an office's disks and secrets, before the close: no count", and
  reading the disks shows none. But those secrets also sign a closing of the ballots so far, and the holders opened it. A holder now takes no closing until
  2 s before the closing time by its own majority's clock. Without that slack, a holder whose clocks are a little behind would cost a retry of 250 ms.
  It does not know of extensions, so during one the hole is open.
- **One replica could make the ballots uncountable.** The log took any set whose proofs were true. A follower could offer one with an office's
  part from a secret that only it knew. Replicas now compare the part with their own derivation.

## What it costs

| | figure | method |
| --- | --- | --- |
| From the close to the seal | 11 more one-way hops, of which 4 are between offices; 2 syncs and the decryption; 28 messages about keys, before the change below | The simulator with a fixed 10 ms for each message, and then for each piece of work. An office with ballots against one without: 150 ms to 40, and 50 to 20 |
| Dealing for 1,800 offices, of 1,933 | All had their keys within 0.5 s of starting, after 18 messages and 4.3 kB each. Nothing was sent after 0.27 s | The simulator, with 10 to 20 ms for a message and 2 to 10 ms for a sync. It was not run on real machines at this size |
| A device's check of the set | 1,404 bytes for two questions; 1.0 ms native, and 7.4 to 8.7 ms as WebAssembly in Node | `BenchmarkOpenKeySet`, three runs each, on a busy AMD EPYC VM |
| Code in the node | 990 lines | `holder`, `keyring` and their joint in `office` |

### The total comes later than it should

The limit was 0.3 s more. By the count of hops it should be about 0.1 s. On one machine it was 0.6 s.

| `total_s` | plain ballots, 9b8c28b | with the closing, e4c05b5 |
| --- | --- | --- |
| `rush.json` cut to 12 s of arrivals, without dropouts or jammers, so that every line is served before the close | 0.43, 0.42, 0.41 | 1.05, 0.94, 1.01 |

These are three runs of each, in turn, on an idle 32-core AMD EPYC VM. All 492 replicas share those cores, and all offices close in the same instant, so the close is
bound by CPU and not by round trips. In runs on a busy machine, the replicas used 15 to 19 CPU-seconds between the close and the total, and 6.5 to 8 when no office had a ballot.
In the simulator a closing takes about 15 ms of computing over all the replicas in it. It also takes four log entries, each with its note to nine witnesses.

ee0a7ff asks one replica for the share in place of two, repeats no question before its 250 ms are up, and spares the leader a second check of its own opening.
That cut the simulator's figure to about 12 ms. Three runs each on the busy machine were too noisy to show any gain in `total_s`.

**Quicker arithmetic would not mend it.** We merged the profiles of all 492 replicas from 1.5 s before a close to 0.9 s after it: one run with 6,300 voters, without IFMA, on a busy machine.
Making and checking shares, with the decryption, was 5% of the samples, and checking signatures 9%, over half of it by witnesses. System calls were 26%, TLS handshakes 13%, Go's scheduler 11% and its collector 6%.
So the cost is spread over the messages and syncs of the log entries, and we changed nothing on the strength of that profile.

Two further cuts were not built. Asking the third holder only later saves one entry in four, but a silent holder then costs 250 ms. Sealing before the opening is in the
log saves another, but an office could then publish a seal and lose its proofs. Offices on machines of their own have not been measured.

## What went wrong

- The first test of "any one holder deals" cut the other two offices off, and no keys came. They are also two thirds of the office's
  witnesses, without which it did not start. So in practice an office's opening waits for its witnesses before it waits for a holder.
- Two of the first 200 storms with a holder dead for good never sealed. In both, an office had restarted whole, and too few of its
  witnesses answered, the dead holder being three of the nine. That is the witnesses' known limit, and the test was wrong to expect a seal. It now starts the dead
  office when, and only when, a replica says that it waits for witnesses. That was so in 91 of the next 8,000 storms, and all 8,000 passed.
- The test that follows the manual's recovery showed that the monitor called the waiting office "down", since its dead holders were also its relays, and
  offered `declare-failed`, which would have left its ballots out for good. It now names the holders and `recover`.
- Two fault scenarios kill all of a province's relays for good, and with them two holders of one town. They now recover that town's sum from a backup.
  Holders lie evenly spaced in the manifest, so in a small federation one province can have two of them.

## `recover --second-sum`

If a holder has recorded another closing, a backup's share would decrypt a second sum, and the difference of the two can show one voter's choice. Refusing always would let one lying leader
void all of an office's ballots. So the command stops, and the flag leaves that choice to officials.
