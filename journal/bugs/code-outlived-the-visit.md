# The code outlived the visit, in the history and in the profile

**Found by** models that voted in Chromium and Firefox on 0.7.0, and then came as the next user.

**How it showed.** The letter's QR code left `#code=` in the history, and one click showed the choice (`qr-code-in-history`). A typed code stayed in Chromium's log of `sessionStorage`, and in Firefox's record of closed tabs.

**Cause.** A browser records an address before the page can clean it, and deletes a note only by appending to a log.

**Fix.** The QR code holds only the page's address. The page ignores a code in its address, and tells the voter to clear the history. A waiting vote's code is stored under a one-time pad. The pad is an entry of the Cache API, which is a file of its own, and is deleted when the vote ends in any tab. Another model found that a closed tab's pad then stayed for good, so each load erases those that no open tab can use.

**Cost.** Every voter types the code. A letter of 0.7.0 still leaves its code in the history if it is scanned, which no page can undo.

**What remains.** While a vote waits, the profile has all that is needed to vote: a page that votes by itself cannot do with less. If its tab is closed, that stays until the page is next opened. Deleting a file does not wipe the disk's blocks.

**Tests.** The letters' test of the QR code; "unsaved ticks" and "the profile after a vote" in `page.TestBrowser`.
