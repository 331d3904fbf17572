# A change of language could hang the clerk's tab

**Found by** CI, in which `clerkpage.TestAClerksDayInABrowser` hung twice. No release has the bug: it came with [the service worker](reloaded-clerk-tab-gave-keys-away.md).

**How it showed.** Soon after the clerk had chosen another language, a link or a search never loaded. On a busy machine that befell about one run in three. The tab worked again once it was sent to another address.

**Cause.** The worker's address holds the words that it shows once the program has stopped. So each change of language registered another worker, which replaced the first. If Chromium did that while the first was answering for a page, that page never came. The server's log showed the request for the proof, and then none for the page.

**Wrong guesses.** The proof before a form and the tab's WebSocket were innocent: without either, four of twelve runs hung. Without the worker none did. A pause of 50 ms in the test hid the hang too, and a test that repeats its question would not have ended it.

**Fix.** A run has one worker (`postWorker` in `page.js`). Fourteen runs side by side then passed.

**Cost.** The notice that the program has stopped is in the language of the run's first page, if the worker gives it.

**Test.** The same test now demands that the worker stays the same across three languages, and fails so without the fix.
