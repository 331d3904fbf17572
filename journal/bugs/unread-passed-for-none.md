# What could not be read passed for nothing

**Found by** models that had not written the code, on real processes of 0.9.0.

**How it showed.**

- A question was certified as outvoted, on ballots for which nobody had been registered. With two of the district's replicas down, `results` called it passed and binding, and exited with 0.
- With the district silent, the results server delivered eCH-0252 with zeros in place of certified figures.
- `archive` exited with 0 and kept a silent town's old notices. From one replica that had been cut off, it and `audit` took a superseded certificate.
- `results --archive --static` left out notices that took more than half a second to read.
- A town's row lacked its paper until the office above had sealed.

**Cause.** Each reader had its own way past a failed read. The results and the audit took an unread book for an empty one if no seal expected paper. The download fell back on its old copy, or on any one replica.

**Fix.** `results/unknown.go` has one rule for every form: unread returns give the ground `returns_unread` with the last known figures, and a form that cannot say so fails. `audit/latest.go` takes a list that follows the seal only from a majority, and a download names each office that gave none. A reader of an archive has no deadline.

**Test.** `results.TestUnreadReturnsDoNotPassForNone`, `TestAGroupHasNoOutcomeWhileTheReturnsOfOneQuestionAreUnread`, `TestATownHasItsPaperInTheListOfAnOfficeThatHasNotSealed` and `TestAReaderOfAnArchiveWaitsForItsNotices`; `ech.TestNoDeliveryPassesForWholeWhileItsReturnsAreUnread`; `audit.TestADownloadIsNotWholeWithoutAMajoritysWordOnEachGrowingList` and `TestNoAuditDecidesWithoutAMajoritysWordOnTheReturns`.

**Cost.** Even a vote without paper has no stated outcome while its district lacks a majority, or from an archive that lacks the district. One silent town that has neither sealed nor failed keeps a canton's delivery from being served. A download is never whole again once an office that counts is gone for good.

**Not done.** A town that cannot be asked for its notices or late orders does not take the outcome away, nor make `results` fail. They change no count, and every form says how many offices were not asked.
