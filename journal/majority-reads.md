# Three kinds of majority read

A review of 0.10.0 found that each reader of an office counted the replicas' answers in a loop of its own. Two earlier bugs came from such loops, in which silence or one stale replica passed for "there is none".

`internal/majority` now has three reads. *Any* takes the first signed answer, *Agreed* takes what a majority say alike, and *Newest* takes the newest among a majority. Each gives a value, "absent" or "unknown".

## Options

| Option | Verdict |
| --- | --- |
| A result type with three states | Not taken. Callers need the cause of "unknown" for their messages, and the public functions already return errors. So absent is `ErrNotFound` or `ErrNotSealed`, which take a majority, and every other error is unknown |
| Put the reads in `api/remote` | Not taken. The officials' tools and the results ask through functions of their own, and the reads would have become public names |
| Also send `Client.Read` through *Any* | Not taken. It asks one replica after another, so that an audit downloads each file once. It decides "absent" with the same `api.Failures` |

## What it found

- `Client.Extension` gave nil both for "no extension" and for "nobody answered". So `declare-failed` passed its check if the official's network was down for ten seconds. It now asks the parent too, and fails if no office has answered by a majority.
- `recover` had a second loop that looked for extensions, and ignored its errors. It now calls the first.

## Wrong guesses

The review counted 33 uses of `Majority()`, and expected 400 lines to go. The change removed about as many lines as it added, 280 of each without tests. The loops were short, and many of the 33 are no reads: they count signatures, judge an office's health, confirm a write, or work out which replicas may be stopped.

We first let `Extension` stop at the first majority. But a liar and a replica that lags are a majority, and would hide an order that the third replica shows. So it hears them all.

## What still counts for itself

These tell "unknown" from "none" already, and were left as they are.

- `audit` reads through `api.Source`, which may be an archive with one copy. `latest.go`, `late.go` and `dated.go` count its copies' answers.
- `correction.CheckUnstarted` and the list of silent holders in `recover` count answers that they have gathered for other purposes too.
- The voter's client has no HTTP, and keeps its own counts.

`api.Absent` has a misleading name. It means "could not be had", and so is true of silence too.
