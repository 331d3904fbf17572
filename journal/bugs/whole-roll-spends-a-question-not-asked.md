# The run of a whole roll spent a question that some had yet to answer

**Found by** a model that ran `vote` against separate processes, with no fault. 0.7.0 does the same.

**How it showed.** In a village of 50, fifteen cast before a second question had opened, and waited in line. The others cast both. One run served the second question to those 35, and left no reserve. The fifteen came for it in time, and were stranded.

**Cause.** Any join counted as having come, also in a question that it did not ask for. A run may take everyone if the whole roll has come.

**Fix.** A voter has come in a question only with a token in it, or a join for it.

**Cost.** If one of a whole roll leaves a question out, the others wait in it as they would for a resident who stays at home.

**Test.** `simulation.TestAWholeRollKeepsAReserveForAQuestionThatSomeHaveYetToAnswer`.
