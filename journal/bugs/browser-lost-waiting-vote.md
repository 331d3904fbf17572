# A browser that was ended, or discarded a tab, lost its waiting vote

**Found by** models that used the page in Chromium and Firefox, and read it.

**How it showed.** A browser was killed 3 s after "You may close this page". When it was opened again no vote was listed, and the gathering went without it. By reading, a tab that the browser had discarded needed its code again if another tab had been opened meanwhile.

**Cause.** The ledger's entry and the code's note were only in `localStorage`, which browsers write some 5 s later. A new tab erased the pad of every tab that held no lock, since it took that for closed.

**Fix.** A note for all tabs has a copy beside its pad, which is stored before the page says that it may be closed. Each load lists what has such a copy and no note. The copy is erased with the pad, so it needs no rules of its own. A tab that is hidden says so, and takes that back when it is closed. Its pad is kept for an hour.

**Cost.** A hidden tab that is ended without a word, as on a phone, leaves its pad for up to an hour longer. Chromium does not sync its cache, so after a power cut the vote may still need its code.

**Tests.** `page.TestBrowser`: "a browser that is ended keeps its gathering" and "a discarded tab's code is not".
