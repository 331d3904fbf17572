# A browser that was ended, or discarded a tab, lost its waiting vote

**Found by** models that used the page in Chromium and Firefox.

**How it showed.** A browser was killed 3 s after "You may close this page". When it was opened again no vote was listed, and the gathering went without it. A tab that Firefox had discarded needed its code again if another tab had been opened meanwhile.

**Cause.** The ledger's entry and the code's note were only in `localStorage`, which browsers write some 5 s later. A new tab erased the pad of every tab that held no lock, since it took that for closed.

**Fix.** A note for all tabs has a copy beside its pad, which is stored before the page says that it may be closed. Each load lists what has such a copy and no note. The copy is erased with the pad, before the page shows the end of its vote. The pad of a waiting vote is kept for an hour after Cast, whether or not its tab is there.

**Failed attempt.** A hidden tab left a note, and took it back at `pagehide`. Firefox sends that event when it discards a tab too.

**Cost.** A tab that is closed while its vote waits leaves its pad for at least that hour, unless the vote is ended or its notice removed. Chromium does not sync its cache, so after a power cut the vote may still need its code.

**Tests.** `page.TestBrowser`: "a browser that is ended keeps its gathering" and "a discarded tab's code is not".
