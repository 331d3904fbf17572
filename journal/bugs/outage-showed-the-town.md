# An outage showed a voter's town to the page's server

**Found by** a model that had not written the code, in a real browser.

**How it showed.** Only a voter who reached no replica of her office fetched `/amendments`. Outages are public, so the page's server could tell her town.

**Cause.** That request was the way to find an office whose servers have all moved.

**Fix.** Every open page asks every 15 s, whatever its voter does or meets. The server can still see for how long a page stays open, which a slow office can lengthen.

**Test.** A step of "a village's news" in `page.TestBrowser` fails without the fix. "A village moves" still has an open page follow its office.

**Cost.** One small request every 15 s from each open page, which a cache can answer. A page learns that its whole office has moved up to 15 s later than before.
