# No outcome that uncounted ballots could turn

## The problem

A model that had not written the code showed three false results of 0.10.0 on real processes.

- Eleven voters cast "yes" online in a town with a floor of 20. Their ballots were dropped. Paper gave 4 to 6, and `certify` called the question outvoted.
- With 19 dropped and no paper, the result said that no ballots were cast.
- A choice among three sites was "Rejected", although one site had 55%. Every rule needed a proposal, and the plan had named another site.

A seal listed the dropped voters as not served, like those who only stood in line. No ground rested on that number.

## Where the number comes from

| Option | Why it was taken or not |
| --- | --- |
| The office states how many ballots its pool held | No recount can check it, since a held voter's request in the sealed log looks like any other. A lying office could state 0, and get the false outcome certified |
| A new kind of log entry for a held ballot | It can be checked, but an office can still list that voter by her ordinary request. It also changes the log, the check of receipts and both recounts |
| Every voter who was not served makes the outcome undecided | It needs no number. But three voters who feign an outage could then void a close vote |
| **Those whom a box without any token lists as not served** | Taken. It follows from the log, so both recounts check it, and a held receipt already proves that its voter must be listed. It also holds for seals of version 4 |

The chosen number includes a voter who pressed Cast at such an office and never got her ballot into the pool. She is told the same as a held voter, and her ballot was not counted for the same reason.

A parent's seal of version 4 has only the sum of those not served, so a district of several levels cannot always tell how many were dropped.

| Option | Why it was taken or not |
| --- | --- |
| Take the most that can have been dropped | Our first design. A vote with 30 to 20, 50 voters not served in its one large town and no dropped ballot was certified as undecided, for a cause that was false. Its bound of one less than the floor for each town was wrong too, since a box without tokens can list more |
| Take none as dropped | That is the bug of 0.10.0 |
| Put the towns' seals into the certificate | A filing has 8 KiB, and there can be 1,800 towns |
| **Readers fetch the seals beneath, and the certificate states the number** | Taken. They fetch only where a sum does not tell. The district's office checks the number against its sums, and both recounts check it exactly. Where a few paper ballots matter only together with the dropped ones, a waiver tells the office the number first |

## The rule

An outcome is stated only if it is the same however the unopened and the dropped ballots were cast. If it is not, the question awaits paper while some count of the unopened ballots would settle it, and is otherwise undecided. A withdrawal already had this form, so both now use one function. It tries each side, where it used to try "for" and "against". That made `plurality` a matter of having more sides. `TestUndecidedAgreesWithTryingEveryBallot` holds the function against every way of casting the ballots, under five rules.

Officials need not open a few ballots when the question is undecided either way. They still may, if those ballots can turn the counted figures or the true outcome. Refusing that would make returns invalid that 0.10.0 has taken, and a court may want the figures.

A certificate of version 2 stays in force with the outcome that it states, because a certified result changes only by another certificate. Its result names the dropped ballots, and `certify` replaces it.

Our first draft kept the ground `quorum_missed` when the dropped ballots would have met the quorum but could not have carried the proposal. "Too few people voted" is then false, so the ground is now that of the split.

## Plurality

The manifest has 255 in place of the proposal, so no other question's bytes change. A tie is reported with its options, and nothing breaks it, since laws differ on that. A plurality can have a quorum. It has no areas and is in no group, since we know of no law that would say what those mean.

eCH-0252 has figures only for yes and no, and both are required. Giving the winner as "yes" would be a false delivery, and so would 0 to 0 beside named elements. Its messages for elections are about candidates, and are separate deliveries. We first left the question out. It is now listed without figures, and those are in the standard's `extension`. Such a delivery is valid under the schemas of both versions.

## A tie-break that decides nothing

[The bug's entry](bugs/needless-tie-break-is-counted.md) assumed that a certificate without an outcome must cite the certificates of both texts, and lapse with them. It need not. A group's adoption is always worked out from the three counts, so such a certificate can never cause a false one. If a recount carries both texts, the group awaits the unopened ballots again. Only the officials' program reads all three books, and it chooses between the two kinds of certificate.

The cost is that an office cannot refuse a needless count from officials who use another program. They hold those ballots, and could publish them anyway. The monitor also no longer names the town that must count for a tie-break. `certify` names it.

## A sheet's row that is no count

Refusing only empty cells let zeros through. A reason cannot serve as the officials' word, since `--reason` applies to every row. A row with no ballot for any side now needs a column that says that its count is finished. Where a sheet has such a column, any word that is not known to mean "finished" refuses the row, which also stops partial counts. A partial count in a sheet without such a column cannot be told from a low turnout.

## What a second model found

A model that had not written the change checked it. `TestAStatedOutcomeHoldsHoweverTheUncountedBallotsWereCast` holds the decision against a plain count, in 360 random votes with quorums, a larger majority, weighted areas, pluralities, two blank options, unopened and contested paper, gaps and withdrawals. It found no false outcome. These faults came from reading the code, and each has a test that fails without its fix:

- The upper bound under manifest 5, which is described above.
- A small count of version 1 was judged with dropped ballots. If those left the question undecided, a count that 0.9.0 had taken was refused on replay, and the audit called it a forgery.
- `certify` let a certificate of version 2 stand if dropped ballots could turn it only together with unopened ones.
- A tie-break's ballots had to be opened although both texts were undecided, which leaves the group undecided whatever they say.
- A group said "Both texts have passed" while one was still open, if the tie-break made that text lose anyway.

On real processes, a vote of three levels that 0.10.0 had frozen and certified went through an upgrade, a waiver, a small count and a new certificate. Two pluralities were certified and exported in every format. Both recounts passed both archives.

A town that has tokens drops no ballot: it issues no run before its pool has reached the floor, and it mixes the rest of that pool at the close, also after a hard stop or a withdrawal.

Two inexact cases remained, and both could only make a result undecided. A box without tokens counted as dropped everybody whom it listed, even if an outage kept their ballots out of the pool. And a seal of version 4 still counts a held ballot that gave way to paper after the online close, so the commands say "up to" of its number.

## Making the number exact

The first case was worse than it looked. A town in which 500 voters joined, and none could lodge before the hard stop, sealed 500 dropped ballots. It had held none, and a pool never holds a floor. The certificate would have said "undecided", for a false cause.

We had rejected a new kind of entry for a held ballot, because an office can still list that voter by an ordinary request. That was no reason. An office could as well leave her out of the log, and in both cases only her receipt proves it. So the mark needs no more trust than the list did.

| Option | Verdict |
| --- | --- |
| Count at most one less than the floor for each box | It would still say 19 of those 500 |
| The seal states the number, and the log has no mark | No recount could check it, and no single receipt could refute it |
| **The log marks each held voter** | Taken, from manifest 6 on. It costs no byte, since the mark is the entry's kind. Both recounts count the marks, and a held receipt is broken by a log that lists its voter without one |

A voter whose ballot never got into the pool is now not served, as she is in any other town. A seal of version 4 cannot be mended, since its log must replay to the same bytes.

### A check of the exact number, by a model that had not written it

We found no honest slip that makes `dropped` too small. A lying office had two ways to shrink a number, and both recounts passed them.

- **`voided` had lost its bound.** While `dropped` counted every listed voter, its lower bound also limited `voided`. Since the change, an office could call any unmarked voter voided, which takes her off those who were not served, and so hides that they could have changed the outcome. A recount now allows no more than the late orders account for.
- **An office could hide its late orders.** The check of `dropped` was then skipped with a note. So a seal could say that none of its held ballots was dropped, and no receipt refuted that, since the log had every mark. A recount is now incomplete if a seal takes anybody off, and the orders that would allow it are not shown. This hole is older than the mark.

The test is `TestTheAuditOfPaperTakesNoVoterOffASealWithoutALateOrder`.
