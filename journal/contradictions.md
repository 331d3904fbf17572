# Where the documents disagreed

A model that had not written the code listed the promises of 0.11.0, and found 21 places where two documents disagreed. Another checked each against the code, and settled it as follows. No behaviour changed for this, but for two usage lines.

## Mended in the documents

| The two statements | Settled by |
| --- | --- |
| Voting goes on without a relay, yet the monitor calls the office down | The monitor's page says that such a town still takes votes |
| Two holders must both run for the keys, yet the parent alone is their majority | Both hold, of different steps. The manifest's page says which |
| Fewer than twenty voters keep no calm office open, yet three can | The first is about their word, and the second about stopped packets. The guarantees now say so, and the second stays an open bug |
| One door's word counts until 100 s after last call, yet a lying door delays the close until 100 s after the closing time | The second takes other trouble too, as the protocol says. The row on liars now has both cases |
| A town with six recorders counts without two holders, yet it waits while two are away | The passages without that exception now link to the one row that has the rule |
| A result is binding only once certified, yet that was said of votes with paper only | Every vote since manifest 5 takes returns. The guide and the JSON's reference now say so |
| A closed page keeps its code for 45 s, yet the pad can stay for an hour | The reference and the guarantees were right. The changelog's line now agrees |
| Late orders change only a seal's `dropped`, yet they give its `voided` | The formats name both |
| Parts, amendments and orders need "version 5" | Version 5 or later |
| The evidence had no row for five promises | It has one for each |
| The usage of `admit` and `init` showed two alternatives as both needed | It shows neither, the help names the choice, and a command with neither is refused as before |

## Short statements that lacked a limit

Each of these limits was already stated elsewhere. The short statement now names it or links to it, so a reader of that page alone is promised less than before.

| The statement | The limit |
| --- | --- |
| No request to the page's host shows a town | The pace of a waiting voter's requests shows that her town is among the full ones. To hide that, every page would have to ask as often as one that waits |
| Whoever begins by last call is served | The floor, the hard stop and an unseen outage |
| No count is published without the all-clear | A town without ballots has nothing to count, and after seven days no extension can be running |

## Settled by other work

| The two statements | What happened |
| --- | --- |
| No single ballot is decrypted, yet an office could have a false sum decrypted | A holder now audits the log first. The README and promise 5 name the case of kept codes |
| An office's clocks may all be set wrong, and no promise breaks | A town that starts with slow clocks [now waits](bugs/slow-clocks-and-few-keepers.md) and counts no latecomer. That wait is what the fix costs, and the guarantees name it |
| Promise 1 said four keepers of six, yet two could be enough | It is three at least, in the promise and in the rule |
| Promise 2 named "the same two" bugs | It names its own |
| A voter checks her choice by her receipts, yet they show none | The guide and the guarantees speak of the check code |
| No fork from seven offices up, yet two operators get four keepers at most | Today's pages go by the number of keepers, and not of offices |

## Still open, as bugs

| The promise | The bug |
| --- | --- |
| A leader cannot have two logs count, and an old disk breaks no promise | *liar-beside-an-old-disk*, which stands beside promises 1 and 2 |
