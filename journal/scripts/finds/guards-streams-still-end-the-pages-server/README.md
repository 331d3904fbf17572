# Unfinished HTTP/2 requests with many header fields still end the page's server (rank 2; 8e030ad9 is incomplete)

**Promise.** journal/bugs/unfinished-requests-fill-the-pages-server.md: a stream takes about 13 kB, and all "about 430 MB a core". The original script's cap is 1 GiB.

**Cause.** `streams` counts requests, but each keeps its parsed head, which may be 16 KiB by HTTP/2's count: 400 fields of five bytes, which take far more as a map.

**Steps.** The original script, with one core (GOMAXPROCS=1), the same 1,000 connections and cap, and 32 requests each of 400 tiny fields. The server ends with "out of memory", for posts and for unread answers. CONTROL=1 leaves the fields out, and it peaks at about 340 MB. GIB=4 raises the cap, and prints the peak. 0.11.0 falls even to the original script.

**Fix.** Refuse a head of more than some dozens of fields before the request waits for anything, as the replicas' `maxHeadLines` does.
