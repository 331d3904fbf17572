# One refusal and a timeout cost a punctual voter her notice

**Found by** a model that had not written the code, on separate processes.

**How it showed.** She tried in time with no network. After the close one replica refused her, and `--timeout` ended `vote` while it asked a second. It deleted her choices, so the next run left no notice, and 11 to 10 was called safe.

**Cause.** Any refusal passed for a final answer, even in a visit that had neither checked it nor begun its notice. `vote` and the page each had their own rule for when choices may go.

**Fix.** Until the visit has all its answers, a refusal of a choice is `Unconfirmed`. `Result.NeedsChoice` is the one rule, and `vote` says to run it again.

**Cost.** The choices of a stopped run stay on the disk until the next.

**Test.** `TestAVisitThatIsCutShortKeepsItsChoices` cuts a visit after each of its refusals. It failed before.
