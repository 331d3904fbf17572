# The clerk's page dropped a copy of a card that was scanned during a wait

**Found by** a model that had not written the code, in Chromium on real servers.

**How it showed.** Two envelopes with the same card were scanned while the office was slow. The page said Accept, and its list had no refusal, so both would have gone into the box.

**Cause.** The program took a repeated card for a form that a scanner had sent twice. But the page's script queues the cards, and sends each once.

**Fix.** The script says so, and each of its cards gets a verdict. A plain form that comes twice is still one scan.

**Cost.** A scanner that reads one card twice during a wait now gets Accept and Refuse, as it does without a wait.

**Test.** `clerkpage.TestAClerksMishapsInABrowser`.
