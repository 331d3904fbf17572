# The page went by what it had stored

**Found by** a model that had not written the code, by reading. Each was then shown in Chromium.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A reinstated voter cast again, after a full disk had kept the withdrawal from her wallet. She signed in with no network, was told "held", and her new vote was halted | The page had its own rule for an unfinished vote, and lacked [the fix of `vote`](held-by-the-wallets-word.md) | Both use `Result.Unfinished` and `Result.NeedsChoice` |
| With another vote on the servers, the title was still "Your office holds your vote" | Only one sentence had been changed | It says that this is not known, and to vote again if the new vote corrects the old |
| After a vote on a later question, a recorded notice became "You did not vote" | Each vote replaced all stored refusals | It replaces only those of its own questions |

By reading, the shared rule also has the page send a reinstated voter's unconfirmed notice again, and keep the choices of a try that ends after one refusal. Those two are tested in package `voter`, and not in a browser.

**Cost.** If a tab dies between storing "held" and dropping its choices, the page says "not saved yet" until the office has answered once more.

**Tests.** Three steps of "newer events overtake" in `page.TestBrowser`, with `-long`. Each failed before.
