# A page that was named by its file had no waiting room

**Found by** a model that had not written the code. A plan whose `page` ended in `/index.html` froze a room at `/index.html/turns`, which no server has.

**Cause.** `freeze` appended to the address, where a browser would have replaced its last part.

**Fix.** It first takes off `index.html`, a query and a fragment. A manifest that is frozen already keeps its address. No command asks the billboard before the rush, so another wrong address still goes unnoticed.

**Test.** `setup.TestTheWaitingRoomLiesBesideThePageHoweverThatIsNamed`.
