# Finding repeated ids among 22 million rows

## The problem

`roll check` must list every repeated id in bounded memory, and give a fingerprint that does not depend on the order of
the rows. Sorting by id does both. Spreading rows over files by a hash of the id would be quicker, but is not bounded
on the very input that most needs the check: a list in which many ids have become the same.

## Options

A generated list of 22 million rows (711 MB, 1,800 offices, ids in no order), with `/usr/bin/time`, on 8 cores of a
32-core Xeon 2.8 GHz VM. The machine was busy with other work, so CPU seconds are the steadier figure. The import is of
the largest office, with a million residents.

| Sorter | `roll check` | CPU | Memory | `roll import` | CPU |
| --- | --- | --- | --- | --- | --- |
| github.com/lanrat/extsort 1.5.0 (commit 8a85f17), three runs | 45 to 48 s | 106 to 110 s | 60 to 74 MB | 56 s | 135 s |
| the same, with a non-blocking send tried first and one more chunk queued | 50 s | 118 s | 63 MB | | |
| **chunks of bytes and a heap (from commit acdf92f)**, two runs | **27 to 29 s** | **40 to 44 s** | **37 to 44 MB** | **38 s** | **69 s** |
| for scale: `awk`, `sort -S 64M` and `sha256sum`, which check nothing | 26 s | 38 s | 67 MB | | |

All gave the same fingerprint, the shell pipeline included.

## The choice

The library passes each record through channels, as a string of its own. Its profile was led by `select`, channel
locks and the collector, with the sort itself under a tenth. The guess that the `select` on our side was to blame was
wrong, as the second row shows. `internal/officials/residents/sorter.go` does the job in under 200 lines for 40% of the CPU, and
also sorts the faults by line and the roll's keys. Three million rows with one id took 51 MB.

## What spreadsheets do

Of 47 variants of a small list, the first reader failed two that it should not have: lines that end in a bare carriage
return were refused, and a no-break space changed the fingerprint. A typographic apostrophe still changes it, on
purpose: that is another spelling of the name.

Legacy encodings are not guessed, since a wrong guess would print wrong names on letters without a word. A title above
the header is passed over, but not a row that has an id and an office: sorting a sheet can move its header down.

A later run of 59 variants of a list and 35 of a plan found one more fault: a plan whose accents were stored apart from
their letters gave another fingerprint. Plans are now brought to form NFC.

## Workbooks

excelize reads a cell as the spreadsheet shows it, so an id that is a number with the format `0000000` keeps its leading
zeros. Its tables are built when the program starts, and so are those of the library for confusable letters. Together they
raised the private memory of an idle process from 3.8 to 5.9 MB (`RssAnon`, three runs each), which every replica pays, out of about 30 MB.
A small streaming reader, thedatashed/xlsxreader, was not tried, since its last release is from 2024.

Of 600 workbooks with damaged XML inside a sound zip file, 34 were read with residents missing and no error, because the
library takes broken XML for the end of a sheet. Each sheet is now parsed to its end first.

A test assumed that a long id which a workbook holds as a number would come out in the form `1.23E+17`, and be refused.
It comes out in full digits, rounded to 15. It is noticed only if the rounding makes two ids the same.
