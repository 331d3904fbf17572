# The check on a second device, and forgetting the choice

## The problem

A hacked device can cast "yes" and show "no". Up to 0.10.0 only a file of receipts could reveal that, and the cheating device made the file. To serve that check, the wallet and the receipts also showed the choice for good, to whoever later got the letter.

[Seeds that are bound to their voter](own-receipts.md) allow a better check. With the letter and a short check code, a second device can make every ballot that the first could honestly have cast, and look for it among what the office has signed. Nothing stored then needs the choice.

## How the second device gets the office's word

| Option | For | Against |
| --- | --- | --- |
| Join as a voter who is unsure of her past. A prototype by a model that had not written the code did that | It needs no change to the servers | The leader counts the join as a recent voter. In the prototype, 200 checks had it send slow voters to lodge |
| The same join with a flag. This was the plan, and was not built | It reuses the line's way of sending receipts | The door dates each join, gives it a ticket and reports it when it is lost. The line notes it in about ten places. Each would need an exception, as would each that is added later |
| **A frame of its own after the enquiry** | Any replica answers from its own log. Neither the door nor the line hears of it, so no exception is needed. It needs no leader | Added doors cannot answer, so checks go to the replicas |

## My first version let an office find a voter's ballot

It asked one replica, looked for the ballot, and asked the next replica only if it had missed. That was cheap, and one lying replica could raise no alarm. But a lying majority can sign for half of a run, and see whether the device asks again. Each check would then have told it which half has her ballot, and an honest answer to the second request would have hidden that from her.

Now the device always asks a majority, and goes on only by what the replicas say in the open. It uses the check code after it has hung up. `TestACheckDoesTheSameWhicheverBallotIsItsVoters` plays that office, and fails if a device asks again after a miss. An office that forges such an answer still learns something if the voter complains, but then she has seen an alarm.

One connection would do if a majority signed a fresh statement of which runs the credential was in. That is a new kind of statement, and was not built.

## When the wallet forgets

| Option | Why not, or why |
| --- | --- |
| When the voter leaves, as first planned | Most people close the tab, and a closed tab finishes no write |
| When the answer arrives | In a household it may arrive while its voter is away, and she would never see her check code |
| **When the answer is in view** | The screen keeps the choice and the code in memory until she leaves. A reload loses the code, and the screen says that it is shown only once |

A held ballot keeps no bytes for resending. An office asks for it again only after it has denied holding it, and the voter then chooses anew. A vote under manifest 5 forgets nothing, since its receipts are its only check.

A receipt without a seed cannot show whose ballot it is, and an honest one looks like a stranger's evidence. So `verify` exits with 3 whenever it has the letter's code and nothing shows that the ballots are the voter's own. With `--check-code` it makes her token again, which does show that.

## Cost

All was measured on four cores of a busy machine, for three questions.

| What | Result | Aim |
| --- | --- | --- |
| CPU of all replicas for a check, against a shuffled vote (`BenchmarkCheckAtTheServers`, three runs) | 1.30 of 2.77 ms, 1.03 of 2.12, and 0.87 of 2.04: 43% to 49% | Half |
| The same for a voter who has left a question open | Not measured. Her device asks three replicas in place of two, so it misses the aim | Half |
| Lodged ballots in Chromium, slowed six times (`BenchmarkSecondDevice`). No phone was timed | The choices come after 0.7 to 1.5 s. An alarm on all three tries 96 ballots, and takes 4.6 to 7.4 s, which misses the aim | 3 s |
| The page in parts before Cast | 848,210 bytes | 850,000 |

Showing the code and forgetting first took the page to 851,348 bytes, although the screens for checking and their texts were already loaded on demand. Listing the texts' keys once, in place of once for each language, saved 1.4 kB. The page's default client has the checker in it, and grew by about 1%.

Taking the choice out of a lodged receipt means making its ballot again. The page does that after it has shown the answer, or at a download, so that no voter waits for it.

## The storms

`TestNoStormGivesASecondDeviceAFalseAlarm` passes seeds 1 to 60. It is a test of its own, so that the other storms keep their schedules. At first seed 42 reported a held ballot as missing. The simulated device had left out the briefing, from which the real one learns that officials have cancelled the code. The simulated device calls the replicas directly, so the real one's dialling is tested only on real replicas. The rehearsals' voters do not check.

## What is left

- A lodged ballot whose token an accomplice has used first passes the check. Only the check of the count finds that, after the close. That is [mended](bugs/accomplice-takes-the-token-first.md) for new votes.
- A voter who gives the code of only one of her two visits gets the alarm for the other's questions. Its words tell her to add that code.
- A false page can claim that it showed the code on an earlier visit. The honest page tells her to report it if she never saw one, but the false one need not.
- A browser may keep an overwritten wallet in its files for a while, encrypted under the letter's code.
- The ballots of one visit share a check code. While one of them has no answer the wallet keeps that code, and with the letter it shows the choices of the others. The stored choices also go only once all have an answer.
- A voter whose letter was replaced after one question had closed must check that question with her old letter. The new one shows "not voted" there.

## A check by a model that had not written the change

It read the code, and tested what it found. It ran no browser.

| Found | Mended by |
| --- | --- |
| **One lying replica could show a choice that does not count.** Officials cancel a code and undo that, which withdraws a held "no". The first device then casts "yes", or nothing. The replica hands over the old receipt, and the check showed "no, held" | Each replica's word names the lodgement, and a held one is shown only if a majority names it |
| `vote` forgot a held ballot that a replica had denied, although it had printed no check code for it | It keeps a ballot that is not known yet, as the page does |
| A later check on real processes found a **false alarm**. A voter stayed until her held ballot was dropped below the floor, so her first answer was "not saved", and it came without a check code. With the code of an earlier visit, her second device then found a ballot that no code gave | That answer has the ballot's check code too (`TestAVoterWhoStaysUntilHerBallotIsDroppedGetsItsCheckCode`) |
| `verify` could not tell an honest download from a stranger's locked evidence | `--check-code`, from which it makes the voter's token again |

These held, by reading:

- A ballot of a run, or a saved lodgement, is found only if a majority has signed for the very ballot that the voter's key gives.
- Nothing that a check sends depends on a check code. A replica answers only the credential's own signature, and a check waits for signatures beside the voters of that run.
- A ballot that has its answer leaves no token of a failed run, and no other lodgement, in the wallet.

The storms excuse a missing ballot only if it was held, the verdict is "not voted", and a replica says that the code is cancelled in that question. The real device then says "cancelled", so that is no false alarm. The oracle takes one replica's word for it where the device asks a majority, which is the same as long as no replica of the storm lies about that.
