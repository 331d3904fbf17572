# The page called a withdrawn ballot held if it could not store the news

**Found by** a model that had not written the code, in Chromium.

**How it showed.** After a cancellation and a reinstatement, the page said "you need not come back" if the browser's storage was full, or a frozen tab had the wallet's lock.

**Cause.** The office's answer reached the screen only through the stored wallet, and every error on that way was swallowed.

**Fix.** If the page cannot write, it asks anyway, and keeps the answer in memory until any tab writes that wallet. No ballot leaves on the strength of that copy. If the office denies the ballot and no final answer comes, the page says that it does not know. A choice that is stored beside a held ballot is always put to the office.

**Not taken.** Calling the ballot withdrawn on the enquiry alone, which one replica that lags can answer.

**Cost.** None that is known.

**Tests.** `page.TestBrowser`, "a village's news", with `-long`.
