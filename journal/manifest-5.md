# Version 5 of the manifest

## An office's part

A phone fetches the whole manifest, to use a handful of its 1,953 offices. The hash had to let it check less.

| Option | For | Against |
| --- | --- | --- |
| The hash is a Merkle root | Plain | `sha256sum manifest` no longer shows the fingerprint, which the manual promises and scripts use |
| The organiser signs each part | No new hash | The letter's fingerprint would not bind the part, so an organiser could show one voter other keys |
| The file ends with the root, and a part has SHA-256's state before it | The fingerprint stays that of the file | 108 more bytes, and a library that can resume a hash |

We chose the last. It rests on the collision resistance of SHA-256's compression function, with a state that the attacker picks.
Our first idea was to end with the bare root. But the last bytes of a manifest of version 4 can be the text of an option, so an organiser could have hidden a root there. The byte 0xff, which no older file has in that place, rules that out.

`go test ./federation -bench 'ParseManifest|ParsePart'` gave these, in three runs on three cores of a busy machine:

| | Bytes | To parse and check |
| --- | --- | --- |
| Version 4 | 746,245 | 6.0 to 7.3 ms |
| Version 5 | 817,083 | 8.3 to 9.3 ms |
| One office's part | 6,565 | 0.3 to 0.5 ms |

[page-weight.md](page-weight.md) has how the page fetches parts.

[Classes of voters](classes.md), groups of questions and root keys first had only places in the format, as lists that had to be empty. Fields without their features would have been code that nothing tests, and a reader that skipped them would count wrongly.

## The time zone

The preview gave UTC. A close at `12:00+01:00` on the first day of summer time was 13:00 in Zurich, and only the letters said so, after the freeze.
With a name alone, every reader needs a zone database, the page's client too, and two machines can disagree. So the manifest has the offsets themselves, at about 20 bytes for each change of the clocks. A plan now gives clock times, and an offset that is not the zone's is refused.

## Small rolls

The old rule refused a roll that missed the floor at a turnout of 20%, which is one under 150. It took the mean for the outcome, and every voter for an online voter. Even at 20%, a roll of 150 misses the floor nearly half the time.

| Of the roll online | Voters for a risk of 1%, with a floor of 30 |
| --- | --- |
| 8%, the default: half vote, and one in six of them online | 545 |
| 20% | 213 |

The binomial takes voters to be independent, so it understates the risk where villages differ. Plans of versions 1 to 3 keep the old bound and get warnings, so that no working script stops.
The proposal joins the smallest box to the next smallest under the same parent. Joining each to the largest would take away the result that most people read.

## What the stored votes caught

`TakesVoters` had also stood for "has encrypted ballots" in six places, since version 4 was both. Each would have broken the stored votes of 0.7.0 and 0.8.0, and now asks its own question.
The sets of 0.1.0 and 0.3.0 then hung: sealing had come to wait for a complete pool, and the oldest form of a close never said so.
