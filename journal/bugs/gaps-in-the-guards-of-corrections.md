# Gaps in the new guards of corrections and withdrawals

**Found by** a model that had not written the code, on separate processes. The first three came from easing the guards for honest officials.

| How it showed, and the cause | Fix | Test | Cost |
| --- | --- | --- | --- |
| After a correction, `admit --new` took any resident of a town that had left out one, and she counted twice. The guard held only for an unchanged register | It always holds, and that comparison is gone | `TestAResidentOfAnotherTownIsKnownHoweverTheIDIsTyped`, in place of one that demanded the opposite | For a resident whom the other town did leave out, the clerk must [ask it, and delete a row](left-out-resident-could-not-be-admitted.md) |
| An id without its dots passed as another | It is the same under the same name | The same test | One more column |
| A vote of local questions, or one whose withdrawal a town had missed, was put again without `--replaces`. The guard wanted one question that all had withdrawn | Any withdrawn question that is put again, or a withdrawal at every town, bars that | `TestAVoteThatIsWithdrawnInPartsNeedsACorrection` | None |
| A paper key that was cancelled by mistake was left out of the next correction, and its resident then voted online | It stays on the roll, as its ballot stays in the box | `TestACancelledPaperKeyStaysOnTheRoll` | The poll book must [keep the cause](correction-hands-out-barred-paper.md) |
| During an extension, `withdraw` did not wait for the offices above. It went by the manifest's time | It asks the town | `TestAWithdrawalDuringAnExtensionIsAwaitedAbove` | One more request to each replica |
| The results announced the opening of a withdrawn vote | They look for withdrawals before the opening too | `TestNoOpeningOfAWithdrawnVoteIsAnnounced` | A reader asks the towns then too |
| After a paper voter's move, her old office refused `died` and still handed out ballots | Only a second move is refused | `TestADeadResidentsPaperKeyGetsNothingUntilItIsReinstated` | None |
