# A late answer halted a vote, or took the screen

**Found by** a model that had not written the code, by reading. Both were then shown in Chromium.

**How it showed.** "Try again" and "Go to the questions" ran two sign-ins. If she cast between their ends, the later end stopped that vote and showed her old state. A slow "Check the count" took her away from the questions.

**Cause.** A press locked only its own button. [An earlier fix](late-news-ended-another-vote.md) guarded only the page's own enquiry.

**Fix.** A sign-in, a Cast and a Stop overtake every press before them. An answer is dropped if its press was overtaken, or its voter has gone to another screen.

**Cost.** She presses "Check the count" again if she still wants it.

**Tests.** Two steps of "newer events overtake" in `page.TestBrowser`, with `-long`. Both failed before.
