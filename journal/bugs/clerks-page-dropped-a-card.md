# The clerk's page dropped a card, and showed the last one's Accept

**Found by** a model that had not written the code, in Chromium on real servers.

**How it showed.** A card that was scanned while an answer was awaited was in no list, and the first card's green verdict appeared. After the browser's Stop every scan was ignored. A second search was appended to the first, so 2 and then 5 found resident 52.

**Cause.** Each scan loaded a new page, and the script ignored all input until that had come. The search box kept its text.

**Fix.** The page of scans stays, queues the cards, and replaces only its answers (`static/scan.js`). A verdict stands out only if it is that of the last card read, and a card that comes early or an interruption gets an alert. The search box is empty after each search.

**Cost.** A clerk who wants to narrow a search types it again.

**Test.** `clerkpage.TestAClerksMishapsInABrowser` and `TestAClerksDayInABrowser`.
