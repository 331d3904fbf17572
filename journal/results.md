# Results that do not wait and do not mislead

[docs/reference/results.md](../docs/reference/results.md) describes the pages.

## A silent replica

In 0.5.0 the results asked an office's replicas one after another. "Not sealed" from one replica is not the office's
answer, since another may already have the seal, so every question before the seal reached the silent replica and
waited 5 s for it.

`BenchmarkResults` has the 1,953 offices of `lanvale.csv`, with one replica of each office accepting requests and never
answering. Each figure is the mean of 3 or 5 first pages of a new server, on 4 cores of a busy machine, so differences
of a few milliseconds are noise. The first row is commit f13e04c with `remote.Client` in place of `results.Live`, which is how
0.5.0 asked.

| Way of asking | Country, waiting | Town | Country, sealed, all well | Everything as CSV, all well |
| --- | --- | --- | --- | --- |
| One replica after another | 5,362 ms | 8,037 ms | 6 ms | 37 ms |
| All at once: the first valid answer, or a majority's no | 15 ms | 10 ms | 4 ms | 50 ms |

Asking all at once triples the requests and the signature checks, which shows in the last column. The cache already
limits a server to one question a second for each office, so that is of no weight. Asking a second replica only after
a delay would save those requests, but needs a constant that fits every network. It was not built.

A wholly silent office is the usual reason why a total is late, and that is when most people read. So an office that
used up its 4 s is taken to be silent still while it is asked again, and only the first reader waits. Serving every
answer stale in that way would be simpler, but a lone reader would then see a total one update late.

In 0.6.0 only a reader made the server ask again, so a lone reader got a failure up to a minute old. The server now goes
on asking a silent office until a minute after its last reader, and then forgets the silence. A short wait for the
fresh answer was rejected unbuilt: it needs a constant that fits every network.

## An office's own hours

The monitor and the results went by the manifest's clock, and took an extension as an exception that a ready replica
had to name. So silence read as "closed". Both now use one judgement of a municipal office, `monitor.Glance` for the
results, which remembers its closing time and knows whether it was heard. With neither, they say that it is not known.

A sealed town's extensions are read from the end of its log. Its seal's closing time alone cannot tell a short extension
from overtime, and has no reason; it only spares the read for a town that closed on time. A line in the seal would
have saved the read, but would not serve the votes already stored.

The warning of stranded voters has no window before the close. It projects the line's own rate to last call, so a quiet
village is warned hours ahead, and a city between two batches is not. It does not see voters who left to return for a
gathering, so it may warn of a line that they then fill.

## Shared fetches and loops

The results' cache uses `singleflight`, which replaced its channel in each cell. The cache of the seals above a replica
(`public/chain.go`) was left as it is after reading: its waiters share one deadline and a quota, and `singleflight`
gives neither. Of the five loops over an office's replicas, three asked all of them side by side, and now share
package `fan` with `Glance`. `Client.round` asks one at a time and shuns failures, and the voter's enquiry hedges and
owns connections, so those two stay.

## Accents in Excel

Excel reads a CSV file as UTF-8 only if it starts with a byte order mark. Adding the mark to the documented file would
rename its first column for any program that reads it as plain UTF-8. So there are two forms with the same rows. The
pages offer the marked one first, and `.csv` stays as it was, with new columns at its end. Excel itself was not
available for a test; the tests check the bytes.

## A script, after all

The pages had no script, and reloaded through a `meta` element. That drops the keyboard's focus every 10 s, and a page
without a script cannot know its reader's time zone. The script fetches the same page again and changes only the nodes
that differ, so the server still renders everything once and the page reads the same without it. Replacing all of
`main` and then restoring the focus was rejected unbuilt, because a screen reader announces each such restoring.
The browser test holds a link's focus, and a table's sideways scroll, through an update that adds blocks above them.

The test first asked that the focused link stay at the same height on the screen. It moved, as the card above it grew
from a notice into a result, and 0.6.0 loosened the test. That was wrong: readers lost their row. The script now scrolls
by as much as the row moved, and the test again asks for the same pixel. Nodes were also matched by their place, which
turned a focused link into another office's. They are now matched by where they lead.

## The monitor's wait for a total that was out

The monitor took an office's phase from the replica with the longest log, and knew nothing of a silent office. So it
waited for a total when that replica had not yet heard the signatures, when the office had sealed and then gone down,
and when the office had been recorded as failed. It now believes any replica that has the seal, remembers that while the
office is silent, and reads the parents' slots after the close. A field in the status could have named failed children
more cheaply, but it would be unsigned and would lack the officials' reason. A round over 1,953 offices took 1.85 s
before and 1.62 s after, so reading the slots is lost in the noise of 5,859 handshakes.

## The pages' times, at release 0.6.0

These times are for the 1,953 offices of `scenarios/lanvale.csv`, with one referendum. The replicas are TLS servers
on loopback that serve prepared seals, so a real network adds its round trips. They were measured on 4 cores of a
busy AMD EPYC with `go test ./internal/web -run '^$' -bench . -benchtime 5x -cpu 4`.

| Page | Size | From a new server | Later |
| --- | --- | --- | --- |
| The country | 19 kB | 7 ms | 2 ms |
| A town | 13 kB | 12 ms | 0.6 ms |
| A search | 13 kB | 1 ms | 0.7 ms |
| Everything as CSV | 856 kB | 60 ms | 20 ms |
| Everything as JSON | 578 kB | 45 ms | 8 ms |
| The country, while it waits for one town | 16 kB | 21 ms | 2 ms |
| The same, with a silent replica in every office | 16 kB | 20 ms | 1 ms |
| The monitor of the country | 55 kB | 2.0 s for a round of questions | 4 ms |
