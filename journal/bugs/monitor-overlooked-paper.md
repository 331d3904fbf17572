# The monitor overlooked paper

**Found by** a model that had not written the code, on separate processes.

**How it showed.** It said that nothing needed to be done while returns were owed, unopened ballots blocked the certificate, or a recount had come after it. It named a town for its village, omitted failed towns, and left paper out of the turnout.

**Cause.** A status gave only the number of towns that had returned.

**Fix.** It says which, with their ballots, and what the district needs next. That is a bit for each town.

**Cost.** None that is known.

**Test.** `monitor.TestItLeadsFromThePaperBallotsToTheCertificate`.
