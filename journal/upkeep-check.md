# The independent check of a vote that is tended while it runs

A model that had written none of the code listed the promises, and ran votes on real processes. Clients recorded what they sent and got back, and a checker held that against the sealed logs and counted again from what the voters chose. The same model fixed what it found.

The faults were those of [the keepers' check](keepers-check.md) and of [the liars'](liars-check.md). On top of them, servers got new keys and addresses while their twins ran on, officials replaced each other, and hosts restarted in turn across the close. Tests came before the vote, residents moved within a shared box, and crowds came at last call.

## What was found

Most faults lay where two features met, each of which had been tested alone.

| Fault | How it showed | Test of the fix |
| --- | --- | --- |
| The second verifier read boards before amendments, and called an honest archive altered | The first two votes that had both | `amendments.test.js` |
| A command on a 1.5 s line never learned of a new key, since each dial was given up while the amendments were on their way | One voter tried for 96 s, and lost the vote | `native.TestAmendmentsArriveThoughTheirDialIsGivenUp` |
| An empty keeper could vouch for a replaced official, whose key then left a keeper out | Reading, and then the simulator | `TestAnOldKeyLeavesNoKeeperOutOnTheWordOfEmptyOnes` |
| A key that root had requested belonged to root, so the service could not have read it | Reading the guide beside the unit | `setup.TestAServiceCanReadTheKeyThatRootHasRequestedForIt` |
| `may-stop` missed a server that had moved to the host | Reading | `preflight.TestAHostsStopIncludesAServerThatHasMovedThere` |

We first took the third for shown on real processes too. That was wrong: there the successor's order had freed the offices, although its command reported a refusal.

## How often each promise was checked

These are the 48 votes that were judged after those fixes, on three builds up to 68ba8d42. They had 1,147 faults of 75 kinds, 45,560 devices and 52,660 receipts. Four more gave no verdict, for faults of the checker's own.

| Promise | Checks | Failed |
| --- | --- | --- |
| A ballot with a receipt is in the sealed log | 69,947 | |
| A counted ballot gets its receipt | 52,660 | |
| Nobody counts twice, whatever the letter, place or office | 55,708 | |
| A town's count is what its voters chose | 320 | |
| A total never changes | 3,029 | |
| A total has each child once | 180 | |
| The outcome follows the rule | 105 | |
| The audit, the archive and the second verifier accept a true record | 212 | |
| No office is recorded as failed during its extension | 7 | |
| Secrecy's preconditions: floors, fresh commitments, one closing, clean logs and copies | 34,691 | |
| "Not saved" is true, and "held" is kept | 79,885 | |
| Nobody votes outside their class or place | 53,262 | |
| A punctual voter is served, listed or owned up to | 36,501 | 2 |
| No latecomer counts | 44,420 | |
| A refusal is true | 444,110 | 4 |
| A wait that was cut short has a cause, and shows above | 186 | |
| Notices are published, and are of those kept out | 864 | |
| Returns count once, and certificates stand | 3,030 | |
| Amendments spread, and a replaced key signs for no later voter | 15,166 | |
| A replaced official signs nothing more, and one of two rivals holds | 1,256 | 1 |
| `may-stop` is right, and a stop costs voters little | 386 | 1 |
| The test and the vote stay apart, and its report is true | 1,228 | |
| The steps of the operators' guides work | 276 | |
| An office works again when the manual says so, and serves nothing damaged | 643 | |

The two single failures were mistakes in new rules of the checker. The other six are these.

| Case | What is known |
| --- | --- |
| A voter on a 1.5 s line, with only the frozen manifest, missed the close and left a notice. Its office had three amendments in the 20 s up to the close | Open. The way back does not include the round trips in which a voter learns of a key. Last call was 8 s before the close, where the default is ten minutes |
| A voter in an overload began 2 s before last call, was dated 0.15 s after it, and was told *closed*, which failed three checks. The seal called it uncounted | Not traced. The voters' process stood still for up to 3.6 s at a time. An earlier run of that seed did not show it |
| A voter of a calm town got no answer for 7 s, and left a notice | Its process also played another town's crowd. With a process of its own, the vote passed |
| One voter was told *malformed* | Its office had a replica that spoilt messages |

In 81 lanes the seal said *uncounted*, as it must after faults near a hard stop that was at most 40 s away. Where every office was struck all the time, the rules of the close were only reported.

## Seen and left

- `leave-out` of an empty keeper frees the office, and then exits with 1, since the keeper has its copy again and the office "needs no order".
- With half its keepers gone, an office's amendment takes effect and is never confirmed. The command now says so.
- Where a filter before the office dropped packets in a rush, the office took everyone for heard, and refused punctual voters while it stayed open for others. Each was listed, and the seal had no further mark.
- A server that has yet to log an amendment warns of "false" signatures from honest peers.

## Not checked

Browsers, wrong clocks, jammers, voters who feign an outage, corrections, two releases in one vote, systemd itself, and a thief who runs changed code with an old key. Secrecy was not measured here.

## After the last fix

The check ran once more on b7ad16fb, which has the final code of 0.9.0, with twenty votes at a time on 32 cores. **It did not pass whole.** One of its 38 votes never ended, and six broke a rule.
The 37 that ended had 811 faults and 39,121 receipts. None was lost or doubled, and no total was wrong.

| Seeds | What broke | Our reading |
| --- | --- | --- |
| 501, 504, 523 | The results said that the outcome could change, where the checker said that it could not | Each had a seal with `cut-short`, which has entered `could_change` since that rule was written. We did not change the rule or repeat the votes |
| 43 | Two punctual voters were not served after an outage of their network. The seal counts both | It looks like `outage-without-a-trace`. That seed had passed on earlier builds, so it may be a regression |
| 510 | In an overload on a narrow link, two punctual voters were not served, and the seal counts only one | Not traced. The simulated voters lagged by 1.7 s |
| 521 | `list not-served` lacked one resident | She moved away in the second of the close. [The list is right](bugs/lists-miss-the-stranded-and-misplace-a-mover.md) to leave out such a mover |
| 101 | With one liar in each office, a restored town fetched its log and then started anew for six minutes, through 12,000 terms | The lying keeper tells a starting replica that the log is empty, and a candidate what it really knows. We guess that it alone had a note of an entry that never counted. After a restart of all replicas with the true program, the town sealed within a second and the audit passed. That vote's receipts were not checked one by one |

A fix for seed 101 would carry the note that ended an election into the next start, where the fetch can give it up. It is not built.
