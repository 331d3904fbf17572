# A lying door can keep its voters waiting

**Found by** a model's review of the protocol. It is still open.

**How it shows.** A door passes on no join, and tells its voters that they are in line. They wait for good, in no count. It can also show them a false gathering.

**Cause.** Nobody signs *queued*.

**Why it is not fixed.** One signature is not enough: the door can pass the join on, and then tell the leader that the voter has left. So the word must be fresh, name the voter, and be a majority's,
since a client does not know who leads. That is a round of signatures over the whole line every few seconds. Having clients change doors after last call would instead bring a full line's handshakes at the worst moment.

**Test.** `TestADoorCannotKeepItsVotersOutOfTheLine`, marked as a known bug.
