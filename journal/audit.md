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

A transcript serves all the referenda of its run, and is checked once. `GOGC=400` doubled the memory, and any gain was
lost in the noise.

## Small and large

The commands themselves on 16 cores. The large office is what
`go run ./internal/benchmark growth --referenda 16 --cores 2 --dir DIR` leaves behind, served again.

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
