# Setting up from one tree, and rolls that serve one vote

Superseded in part: [vote-secrets](vote-secrets.md) replaced its lasting keys.

## The problem

New users who followed the guide of release 0.6.0 got three wrong results that passed the audit. A town that named the top office as its parent became a
third area of a double majority. A town that was given its neighbour's roll could serve nobody. The next vote, frozen from the same entries, made the lost
letters and those of the dead good again. All three have one cause: an entry held an office's lasting keys, its place in the tree and one vote's roll, and nothing
was there to check it against. Nine offices also took 99 commands at every vote.

## What was chosen

The three things now travel apart. The organiser writes the tree, an office makes its keys once, and it hands in a roll for each vote.

- **The tree** is required only where a parent can be wrong, which is when two or more offices have others under them. So the old guide's commands still work.
- **The roll file names its office,** and has 8 bytes of its residents' fingerprint, which go into the manifest. Replicas publish the roll without that label, so verifiers read what they did.
  A sum of one hash for each resident would have been simpler for shared boxes, but the difference between two votes' sums would confirm who had left.
- **The office hands in the roll itself,** and not its root. That saves a file format, and the organiser needed some rolls anyway. It costs reading 700 MB at the freeze.

A roll cannot show that it has served. These ways to enforce one vote were weighed, and only the last was built:

| Way | Why not, or what it costs |
| --- | --- |
| The roll names its vote | A plan that is copied for the next vote keeps the name, and `roll import` needs a new flag |
| The roll names the day of the close | Two practice votes on one day pass |
| The roll holds a hash of the plan's times | No state at all, but each correction has 1,800 offices draw again, and the old guide stops working |
| A record beside the organiser's key, and one beside each office's roll | It fails only if the organiser has a new key and the roll was also copied without its record |

A corrected manifest could once keep its rolls. That [undid cancellations](bugs/corrections-past-the-record.md) in one way after another, so each correction now has every office draw again after all.

## All 1,953 offices

One run of the real commands on `scenarios/lanvale.csv`, which is a tree as it stands, with 22 million residents and a double majority of the provinces. Six commands ran at a
time on a shared 32-core machine. No replica was started, and letters were written for one town only.

| Step | Commands | CPU in all |
| --- | --- | --- |
| Once: `keygen` and `office` | 307 and 1,953 | 72 s |
| `roll import` | 1,800 | 544 s |
| `manifest freeze` | 1 | 13 s, in 160 MB |
| `init` | 1,953 | 151 s |

That is 3,754 commands for each vote, with 1,800 more for the letters and one `serve` for each of the 5,859 replicas. The letters of 12,992 residents took 26 s of CPU and 19 MB.

## One paper ballot for one resident

Two clerks who sent the same cancellation were both told that it was done. A random number inside the signed order would still let two clerks finish one
half-signed file. So the number is the sender's, unsigned, and stands only in the replicated log. The same line names the questions that must be open, which settles
the race with a close in the log too. A list of 1,000 residents took 14 s on loopback, and a list by name of 5,000 before the seal 2.7 s.

## Areas far below the district

The decision could have fetched each area's seal, but then the pages, the audit and the second verifier would each need that, and a decision would depend on who
answers. Instead each seal repeats the slots of the areas beneath its children. A rule without such areas adds no line.

## Lists of residents

A footer cannot be told from a resident with certainty. An empty row before it is no sign, since real lists have those. The rule is that an id is a word or a date where the
first id is not, or that a name has no letter. A footer with a plain number and a plain name still passes.

Workbooks are now read through once with limits before the library sees them. Three small files that had run out of memory under 1 GiB are refused in 0.02 to 0.24 s and 27 MB.
The new checks and the fingerprint for each office cost `roll check` 26% more CPU: 4.2 to 4.5 s for 2 million rows, against 3.4 to 3.5 s, in three alternate runs.

## Two checks that can be switched

`--any-id` is the way out for a real list whose ids trip the rule for footers. `check` passes a vote with no certificate at all, so that it can be practised on one machine; `--browsers` makes that a failure.
