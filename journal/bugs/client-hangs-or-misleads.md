# A client hung, hid what it knew, or gave wrong advice

**Found by** a model that had not written the code, on separate processes.

**How it showed.** `vote` tried for ever once the servers ran the next vote, and its list did not tell of a held ballot. A check of five receipts waited five times for a silent town. In an extension the page told a held voter to come back.

**Cause.** Only a briefing could say that a server runs another vote, and one with new keys sends none. The list did not read `Held`. Each receipt tried every replica anew. An old enquiry was replaced by the manifest's hours.

**Fix.** A dial's word counts as a briefing's does. The list names a held ballot. A replica that was silent is asked again only while the voter wants to wait. Only the office tells a held voter that voting has closed.

**Cost.** None that is known.

**Tests.** `voter.TestAVoterGivesUpOnServersWithTheKeysOfAnotherVote`, `TestACheckWaitsOnceForASilentOffice`, `TestTheListOfQuestionsTellsOfAHeldBallot`, `TestAHeldVoterHearsOfAnExtensionFromTheOffice`.
