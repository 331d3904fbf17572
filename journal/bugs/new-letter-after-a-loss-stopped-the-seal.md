# A new letter after an accepted loss kept the town from sealing

**Found by** a model that had not written the code, while it checked [the seal after a loss](accepted-loss-stopped-the-seal.md).

**How it showed.** While the town waited for its recorders, officials replaced the letter of a resident whose lodgement was in a lost batch. She lodged with the new one, 22 others got receipts, and the town never sealed. A mover who was admitted a second time, since her first admission was lost, had the same effect at any later time.

**Cause.** Recorders compare batches by the credentials that they spend, and a letter of the reserve also spends the one that it stands for. The box barred only the places of its own roll that the lost batch named.

**Fix.** The box keeps all the credentials that a batch spent when it was given up. It bars each letter of the reserve that stands for one of them, whichever of the two the log has first (`forfeitSpare` in `ballotbox/loss.go`).

**Cost.** Such a resident can vote in that question only on paper, like the batch's other members.

**Test.** `TestNoLetterOfTheReserveStandsForOneThatIsGivenUp`. Both its cases fail without the fix.
