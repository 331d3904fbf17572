# A server's new key cost a slow voter her vote

**Found by** a model that had not written the code, on separate processes.

**How it showed.** With all replicas amended and a last call of 8 s, three of three voters with a round trip of 1.48 s and only the frozen manifest began 0.6 s before last call. All were refused, under a seal with no mark.

**Cause.** Such a voter needs five round trips to find a new key and fetch its amendment, and the office's wait had no room for them. A dial that began meanwhile then fetched the amendment once more.

**Fix.** An office with an amendment of its own asks its doors that much later. The client first looks whether it has learnt the key already.

**What failed.** With an overtime of 6 s the wait outlasted the hard stop, and marked a calm close. Another model showed that. It now takes at most half of the time until then (`TestAnAmendmentMarksNoSealUnderAShortOvertime`), so under such a plan she still leaves only a notice.

**Cost.** With a last call of 8 s an amended office closes 7 s late, and liars can vote blind until then. With the default last call there is none.

**Tests.** `TestAnAmendmentCostsNoSlowVoterHerVote` fails without the longer wait. On processes the three are now served. `TestAKeyThatWasLearntMeanwhileIsNotFetchedAgain` fails without the client's change.
