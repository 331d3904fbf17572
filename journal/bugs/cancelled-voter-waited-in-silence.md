# A voter whose ballot crossed a cancellation waited in silence

**Found by** a model that had not written the code, in a recorded storm and then on real processes.

**How it showed.** Officials cancelled a code as `other` while its ballot was on its way. `vote` then dialled every 2 s until the close, and printed nothing more. The voter could not know that there was a mistake to have undone.

**Cause.** Such a refusal is [not final](withdrawn-choice-cast-again.md), so the visit goes on. The command and the page showed a refusal only at a visit's end.

**Fix.** Both say at once that the code is cancelled, and that officials can undo that. The visit still goes on, so a reinstatement gets her ballot cast.

**Test.** `TestAVoterWhoGoesOnAskingIsToldOnceOfHerCancellation`, for the command. The page's words have none.

**Cost.** None.

**What is left.** The finder's script wants the visit to end, and still fails (*cancelled-voter-goes-on-asking*). We [had ended it once](withdrawn-choice-cast-again.md), and `TestStormAtTheDesk` then found voters without a final answer.
