# Delivering results in eCH-0252

## The problem

Swiss cantons deliver their results in eCH-0252, and the exports were our own CSV and JSON and an American format. [results.md](../docs/reference/results.md#ech-0252) says what is written now.

## Which version

The published delivery of Graubünden that we test with is of version 1.0, and the newest schema is 2.0. For what we write, they differ in the namespace and in two names, so both are offered.
That delivery is not itself valid: all 111 of its results have `receivedEmptyVotes`, where the schema of 23 August 2022 has `receivedBlankVotes`. We follow the schemas, so a reader that was made only for that canton's files would miss the blank ballots.

The schemas list their codes without meanings, and we did not have the standard's text. The message type and the name `idBund` are the canton's. Excerpts of OneGov's exporter gave 2 and 3 for a counter-proposal and a tie-break, and those of another open exporter 4 for a double majority. No program that imports the format has read our files.

## What a counting circle is

The format has one circle for each municipality, and cannot say that ballots were counted elsewhere. But a shared box has one online count, and a hamlet's paper can be in a neighbour's.

| Option | Verdict |
| --- | --- |
| Divide the ballots by the electorates | Those figures would be made up |
| Keep every town, with the ballots where they were counted | The sums are right, but both towns' turnouts are false, and the schema refuses one above 100% |
| One circle for all whose ballots were mixed, with all their voters | Chosen. Every figure is true, but a reader finds no circle under the guest's number |

So a canton that must publish every municipality gives each its own box, and sets `paper_floor = 1`.

The format knows no contested or unopened ballots. In every result of the sample, the invalid, blank and valid ones add up to those received. So we count both kinds as invalid, and give their numbers in named elements.

The static pages follow every link, and stop at one that fails. All that can make a delivery impossible is therefore judged from the manifest, before its link is shown.

## Graubünden, 9 February 2025

`go test ./cmd/referendum -run TestACantonsRealDelivery -swiss DIR` holds that vote again with the manual's commands, on 303 processes. It has 100 towns, 142,509 federal voters in two classes, 180 foreign residents, and one federal and eleven local questions.
In each town where that reaches the floor, a tenth of the valid federal ballots are cast online: 4,205 voters with 6,498 ballots. Desks register 46,400 cards, and the rest of each count is entered as a return.

All 111 circles then had the canton's own voters, turnout and ballots of each kind, and both versions passed `xmllint`, from the running offices and from the archive. The run took 214 s on ten shared cores.
The first run differed in nine local results, where we give subtotals and the canton gives none. The comparison now leaves out a subtotal of nobody or of everybody.

The schemas and the delivery are not part of this project. They are in `xsd/` of github.com/seantis/xsdata-ech at 84b0e9ee, and in the test data of github.com/statistikZH/eCHparser at caeda0e5.
