# The page turned a second device away, hid receipts and left things unsaid

**Found by** models that had not written the code, in Chromium.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A punctual voter's second device offered no ballot after last call | The page judged what only the office knows | It says that last call has passed, and offers the questions until the office has closed. They are cast only if one of them is answered, so a latecomer's other questions get no refusal |
| One unanswered ballot hid the browser's other receipts | Only the last screen had them | The waiting screen has the same two buttons |
| "You need not come back", with a question still to open | Only the held questions were looked at | It says so only if nothing remains, and otherwise asks for another visit |
| A card said "is held" after a close below the floor | A card kept its words for ten minutes | From the closing time it says that the vote does not count unless enough others voted. It cannot say which, since the code is gone by then |
| Another tab cleared a review without saying that nothing was cast | One text for every screen | It says so, and an empty booth is not cleared again |

**Cost.** A true latecomer can now choose and cast before she is refused, as with `vote`.

**Tests.** `page.TestBrowser`, "a village's news" and "a question that opens later", with `-long`.
