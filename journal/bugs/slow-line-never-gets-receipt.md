# On a slow line the page never fetched a held ballot's receipt

**Found by** a model that had not written the code.

**How it showed.** With a round trip of 1.5 s, the page went on saying that a saved ballot was held. It also offered the ballot after the close.

**Cause.** Such an answer takes two replicas, and the second came after the foyer's 5 s. Each repeat hung up and began anew.

**Fix.** Once one replica has answered, the foyer hears the others out. A repeat takes over an enquiry that is still under way, or was answered in the last 10 s.

**Cost.** If only one replica is up, and would turn the voter away, the page waits about 10 s in place of 5, and longer with long keys.

**Tests.** `voter.TestOnASlowLineTheFoyerHearsAMajorityOut`.
