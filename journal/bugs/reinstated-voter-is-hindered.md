# What a wallet kept of a withdrawn ballot hindered its voter

**Found by** a model that had not written the code, on separate processes.

**How it showed.** After a reinstatement, `vote` dropped a new choice that had no answer yet, and called the old one unchangeable. The page offered no Stop, though nothing had left. Once she had voted on another device, no later receipt got into her file.

**Cause.** The fix of withdrawn ballots keeps their statements. Three places took such a statement for an answer, for a ballot on its way, or for one that must be replaced.

**Fix.** The wallet notes whether a doubted lodgement has been sent again, and only then does it bind her. An old statement stays in the file beside the new receipts.

**Cost.** None that is known.

**Tests.** `voter.TestAReinstatedVotersUnansweredChoiceIsKept`, `TestAWithdrawnStatementKeepsNoReceiptOutOfItsFile`.
