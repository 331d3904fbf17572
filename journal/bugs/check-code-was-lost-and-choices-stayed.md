# The page lost a check code that was needed, and kept choices without a word

**Found by** a model that had not written the code, in Chromium on real servers.

**How it showed.** On a phone the check code was below the fold. A reload, two idle minutes, a key in another tab or the check of the count then lost it for good. A voter who hid or reloaded the waiting screen read that her vote was saved, and whoever entered her letter's code later saw her choices.

**Cause.** The wallet forgot an answer when its screen was drawn, and only that screen had the check code. An answer that nobody had seen stayed in the wallet, and nothing said so.

**Fix.** The check code is the first thing on the screen. The tab keeps it (`site/check-codes.js`) until its voter presses Finish with it on the screen, or leaves the page for over 45 s. Wherever a voter can leave while the browser keeps a choice or a check code, the screen says so, and how to erase it. [The options](../what-the-pages-say.md#the-check-code) show why an unseen answer is still kept.

**Cost.** A tab that is left open without Finish now keeps the check code, which with the letter shows the choices.

**What is left.** A voter who never sees her answer, and does not heed the words, still leaves her choices on the device, encrypted with her code.

**Test.** The shard "what stays on the device" of `page.TestBrowser`.
