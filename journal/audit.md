# The audit and the archive

The audit must redo every shuffle and check every ballot at 12,000 ballots per CPU-second, on all cores, in bounded
memory, even when one office holds most of the ballots. Figures are from a 32-core Xeon 2.8 GHz VM that other work
shared.

## One walk for three jobs

A live audit, an offline audit and a download read the same things in the same order. So there is one walk over a
`Source`, and an archive is the API's paths as files. A download is that walk with the costly checks off, through a
source that tries the disk first and keeps what it fetches. Resuming needs no state: a file that is missing or fails its
hash is fetched again. For the same reason files are renamed into place but not synced.

We considered one packed file for each office. It would have fewer files (2 million ballots made 17,241), but needs an
index and a resume log, and no C2SP program could read it.

## Authenticate first, then judge

Each read is checked against something signed before its content is looked at: a bundle against its hash tile, that
against the seal, a transcript against its batch's hash. That one rule gives three things. A failure of it is *altered*,
and any later failure is *invalid*, with the office's signature on it. A bad copy is passed over for the next replica, file
by file. And an altered entry is named exactly, which hashing a whole log and comparing roots cannot do. The price is 32
more bytes a ballot, of about 1,970.

Verdicts and late seals come after the seal, so nothing covered them, and an item could have been dropped from
either unnoticed. The serving replica now signs both lists, and a verdict holds its evidence's hash.

## Parallel within an office

Offices side by side are not enough when one is most of the vote. Within a log, bundles are fetched in parallel, cut into
batches in order, checked in parallel and counted in order, with a fixed number in flight. Only "one token a voter" and
the sums are serial. The first fault of a log is therefore the same on every run.

## Where the time goes

Two Ed25519 signatures a ballot, the member's and the token's, are most of it.
`go test ./audit -run - -bench LargeOffice/audit-archive` on 8 cores, four runs each:

| Signatures of a batch | Ballots per CPU-second |
| --- | --- |
| Members and ballots in two equations (4926e51) | 14,300 to 15,000 |
| In one (cc64195) | 15,700 to 16,500 |

An equation now takes the batches of up to 512 tokens (0a1f0dc). At the best of 15 tries, a signature costs 18.4 µs
among 60, 14.9 among 200, 12.8 among 1,000 and 12.5 among 4,000. On the archive below that gave about a tenth, for 2 to
3 MB more a core.

A transcript serves all the referenda of its run, and is checked once. `GOGC=400` doubled the memory, and any gain was
lost in the noise.

## Jammed runs

With one voter in 1,000 jamming, the audit of Lanvale did 7,700 ballots per CPU-second, half its usual rate. We rehearsed
one office with such jammers (`"arrivals": [[0, 250], [30, 250]]`, `--archive`): 7,422 ballots, 79 batches, 6 blames. In the
profile of its audit, blame was 59%, and four fifths of that was 2,400 X25519 ladders of 41 µs a run. The leader and each
follower pay the same before a rerun.

We had guessed that each pair's agreement was worked out twice. It was not. We had also benchmarked a run in which all open
their keys, where in real evidence 77 to 90 of 100 do, because the leader judges early. So there are two cases (d469e03):

| Agreement | Way | Cost |
| --- | --- | --- |
| Both secrets are known | Multiply them, and use the base point's table | 12 µs |
| One is known | Make a table for the other key, which serves all its neighbours. A key on the twist keeps the ladder | 12 µs, and the table |

Shares are judged first, so that rebuilt pad keys count as known. Divided differences check the surplus shares, in place
of an interpolation for each. A fuzz test holds both shortcuts to the ladder's result, on keys that a cheat could choose.

Four cores, old and new in turn, while the machine's load was 35 to 80:

| | Before | Cheaper blame | And longer equations |
| --- | --- | --- | --- |
| A blame, `go test ./shuffle -run - -bench Blame` | 94 to 115 ms | 42 to 61 ms | |
| The audit of that archive, ballots per CPU-second | 6,100 to 7,100 | 7,800 to 10,600 | 9,000 to 11,500 |

So with such jammers the aim of 12,000 is **still missed**. Half of a blame is now the 2,400 multiplications by table.
What we left:

- **One inversion for all of them** would save 3 µs of the 12, but our library hides a point's coordinates.
  `filippo.io/edwards25519` shows them, and takes 12.9 µs for the multiplication alone.
- **A wider table** would be curve arithmetic of our own.
- **Judging sums of neighbours,** whose pads cancel, needs few agreements. But two cheats can cancel too, so verdicts would change.
- **Auditing only those whom a verdict names** takes 48 agreements a cheat. It would still catch a false accusation, but
  no longer an office that spares a cheat.

## Small and large

The commands themselves on 16 cores. The large office is what
`go run ./internal/lab/benchmark growth --referenda 16 --cores 2 --dir DIR` leaves behind, served again.

| Input | Command | Time | CPU | Peak memory |
| --- | --- | --- | --- | --- |
| 60 offices, 46,560 ballots of one referendum, 92 MB | `audit` of the archive | 0.3 s | 3.2 s | 78 MB |
| one office, 2,008,080 ballots of 16 referenda, 3.6 GB | `audit` of the archive | 5.9 s | 75 s | 232 MB |
| | `audit`, live | 7.1 s | 80 s | 312 MB |
| | `archive`, at first | 11.7 s | 113 s | 302 MB |
| | `archive`, mended | 3.0 s | 26 s | 273 MB |
| | `archive` again, when whole | 1.0 s | 8 s | 223 MB |

The worst was the download, slower than the audit that it prepares. It did not remember transcripts, so it hashed each
again for each of the 16 referenda (mended in 9a29243).

Transcripts are nine tenths of an archive: 1.6 KB of vector for each ballot in a batch of 100. They are random, so they
do not compress.

## What others found

- The end-to-end test of the guides showed the audit waiting out its patience for an office that was dead and recorded as
  failed. Seals are now read from the top down, and such an office is asked once.
- The second verifier, written from the docs, failed a record that this audit passed: two different seals from an office
  that was recorded as failed. They had been compared only with the slot, which held no seal.

## Time and memory, with the plain ballots of release 0.6.0

| One office's roll | Ballots | Ballots a CPU-second | Peak memory |
| --- | --- | --- | --- |
| 20,000 | 19,400 | 23,000 to 26,000 | 34 to 37 MB |
| 200,000 | 194,000 | 33,000 to 37,000 | 71 to 74 MB |

These are three runs each of the whole process `referendum audit archive`, on four cores of a busy AMD EPYC, with batches of 100 and one referendum.
The archives are those that `go test ./audit -run none -bench LargeOffice -voters 200000` makes and recounts, and the same with 20,000.

## A tenth of the federation, half of it lodged

The aim was 30 million ballots in 15 minutes on eight cores, which is 240 µs of CPU for each. The prototype of lodging had taken 230 µs for a lodged one, so we expected to need work. None was needed, and the audit was not changed.

`go test ./audit -run none -bench Federation -benchtime 1x -timeout 30m -ballots 3000000 -archive DIR` makes twenty towns with two questions, the largest of 417,000 voters. A second call audits that archive in a fresh process. These are single runs on three cores of a busy AMD EPYC VM.

| 3,002,000 ballots, in 3.3 GB | time | CPU for a ballot | peak memory |
| --- | --- | --- | --- |
| The audit, twice | 35, 39 s | 35, 39 µs | 321 MB |
| The same with `GODEBUG=cpu.avx512dq=off` | 149 s | 148 µs | 314 MB |
| The download, with its servers in the same process | 15 s | 14 µs | not measured |

At those rates the whole vote takes 2.4 minutes on eight cores, or 9.3 without IFMA. With 34,400 ballots the peak was 58 MB, so memory follows the largest offices, and the capital would take about 0.8 GB.
The archive has no jammed runs, and only full batches. Nor has it 1,953 offices, which add some milliseconds each.

Without IFMA, 38% of the small archive's profile is the square roots that decode points, and 37% the sums of their multiples. Only fewer points in the formats would cut those much.
