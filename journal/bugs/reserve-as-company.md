# An office could make up a batch from its own reserve

**Found** when the reserve was designed, and listed as its price. A model that held the documents against the five promises named it as a broken promise.

**How it showed.** The leader seats one voter with 29 letters of the reserve, whose codes the office keeps. The relay mixes the batch, and the one envelope
that the office did not make is that voter's. The run need never reach the log, so no audit sees it.

**Cause.** A relay checked only that each member is on the frozen roll, and the reserve is on it.

**Fix.** A request to mix carries, for each member of the reserve, the two officials' signatures of the order that issued it. The relay rebuilds the order's text and checks them.
One resident makes one member: a lost letter cannot sit beside its replacement, or be replaced twice in one batch. It costs 162 bytes and two signatures for each such member.

A device needs no check of its own. Its envelope is sealed to the relay, and a tag is worth nothing unless that relay signs the run.

**Not chosen.** A relay could count no letter of the reserve at all. Then 29 voters and one with a replaced letter could not vote, and the line would need two kinds of voter.

**What remains** is in [limits.md](../limits.md): letters of real residents that an office holds, and orders that two of its officials sign in secret.

**Tests.** `shuffle.TestAReserveThatNoOrderHasIssuedIsNoCompany` fails in all nine cases without the check. `TestAReplacedLetterIsCompany` has a run that reaches the floor only with its replaced letters.
