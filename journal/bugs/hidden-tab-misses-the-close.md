# A hidden tab dialled once a minute, and missed the close

**Found by** a model that tested the page in Chromium against separate processes.

**How it showed.** A voter in line looked at another tab. Her office restarted at last call, or her own network was gone for 10 s. The page dialled again only after the seal, which listed her as not served.

**Cause.** Once a hidden page has no WebSocket, Chromium runs a chain of five or more timers once a minute. Go's loader makes all of the client's pauses into one such chain. [An earlier mend](page-too-slow-for-its-batch.md) took only the yields out of it.

**Fix.** Each of Go's timers wakes the client through a message channel, so no chain forms.

**What is left.** A hidden tab's timers still run on the second, so each pause may be up to 1 s longer.

**Test.** "a hidden tab keeps dialling" in `page.TestBrowser`.
