# Looks at the waiting room went past the cache

**Found by** a model that had not written the code. All 200 of a browser's looks passed HAProxy's cache. Behind the shipped settings for nginx, 304 of 2,000 reached a slow billboard.

**Cause.** The page fetched with `no-store`, which makes a browser tell every cache to ask the origin. And `proxy_cache_lock` holds requests back only for a new entry, not for one that has expired.

**Fix.** The page looks with the browser's default. nginx serves the old copy while one request renews it, which covers the results' pages too.

**Cost.** A voter may read a sheet that is a second older.

**Tests.** `page.TestAVoterWaitsForHerTurnInTheBrowser`, and `web.TestACacheLetsOneRequestThroughWhileItRenewsAFile`.
