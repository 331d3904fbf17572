# A rehearsal that can fail

## The problem

The rehearsal of 0.6.0 passed runs in which hundreds of punctual voters were turned away and no seal listed them. It left the stranded out of
`service_s`, so stranding the slowest voters improved the headline. Its browsers made one connection where the page makes two, and saw no certificate chain.
CI only parsed the scenarios in `checks/` and `faults/`.

## What we chose

- **Uncounted voters are judged from their own side.** A voter is punctual if their client started by last call, whether or not a server heard it. The other rules of time
  allow half a second, and this one allows nothing: an office may give up to half a second of grace, so it can always be on the safe side.
  A dropout who is back by last call counts as well. Only one machine reads a log's list of those not served, so claims are judged when the reports are merged.
- **A browser casts whatever its enquiry says.** The page would stop at "closed" or "not on the roll". Going on keeps the signed refusals under test, and costs the office a little more than a real page would.
  The enquiry's connection stays open until the visit ends. A real browser may keep it for longer, up to the server's 30 s.
- **Chances of dropout belong to a run, and not to its messages.** Otherwise a protocol with fewer messages would lose fewer voters by definition.
- **Work is placed by its busiest 10 s.** Placed by its total, a city's surge saturated a few machines while the median one was half idle.
- **What must come of a scenario is in a table beside it**, and not in its file, so that the same files run on `two-rounds`.

## What it showed

One run of each, on the unchanged product of 0.6.0. The old rules report a violation only in the last two.

| scenario in `faults/` | arrived | uncounted | other violations |
| --- | --- | --- | --- |
| `office-dark-across-close` | 688 | 369 | |
| `paused-across-last-call` | 688 | 218 | |
| `restarted-door-gives-no-ticket` | 688 | 455 | |
| `slow-clock-not-open` | 688 | 488 | |
| `ticket-holders-miss-the-close` | 552 | 283 | |
| `stale-line-note`, which fails only in some runs | 171 | 0 | |
| `restore-unnoticed` | 600 | 0 | 300 saved ballots are lost |
| `slow-clock-after-restart` | 688 | 0 | 968 who came after the close got tokens |

[baseline.md](baseline.md) has the new headline. We did not measure the enquiry and the chain apart.
