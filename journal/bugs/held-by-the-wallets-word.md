# The wallet still spoke for the office

**Found by** a model that had not written the code, on separate processes.

**How it showed.** Five scripts showed it.

- A reinstated voter cast again with no network. `vote` said that her ballot was held, and erased her choice.
- Once a correction ran on the servers, a voter of the withdrawn vote was told that she need not come back.
- A reinstated voter's notice was never sent again.
- `verify` called a ballot not counted that she had cast again, and that was in a later batch.
- `verify` did not find an office whose replicas had all moved.

**Cause.** A result took *held* from the wallet whether or not the visit had heard it. The notice went only by this visit's refusal, and the result also by the wallet's. A held statement was looked for only in the first batch. Amendments were fetched only after an answer.

**Fix.** A held ballot whose new choice got no answer is `Unconfirmed`: the choice stays, and `vote` exits with 3. At an office that runs another vote it is not known. One function says why a ballot is not saved. After a reinstatement every batch is searched. If an office cannot be reached, those above are asked for its amendments.

**Cost.** A reinstated voter's check can fetch every batch of her office's pool. A check at a dead office makes one more request above it.

**Tests.** `TestAHeldVotersUnansweredChoiceIsKept`, `TestNoBallotIsCalledHeldAtAnOfficeThatRunsAnotherVote`, `TestANoticeIsSentAgainThoughTheWalletHasTheRefusal`, the case *reinstated, and cast again*, and `TestVerifyFindsAnOfficeThatHasMoved` failed before. The page's words for another vote have no test.
