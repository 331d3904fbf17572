# Unfinished requests filled the page's server, or ended it

**Found by** a model that had not written the code.

**How it showed.** With 7,000 posts whose bodies never came, each visitor waited 10 s. And 1,000 HTTP/2 connections with 250 unfinished requests each took the server over 1 GiB.

**Cause.** The port counted a connection as in use once a request's head had come, and it counted only connections. Each stream takes about 13 kB.

**Fix.** A connection counts as new until the body that it announces has been read, so a newcomer can take its place. A connection has at most 32 streams, and frames of 16 KiB. All together have at most eight streams for each place. Beyond that, the connection that has had more than eight for longest is closed. A short answer is flushed while it is counted, since net/http would otherwise await its reader after the handler had returned.

**Not taken.** A limit for each connection alone must either slow the page, whose files are all asked for at once, or allow 1.7 GB a core. To refuse the requests beyond a common limit would break the page for honest visitors while a flood holds that limit.

**Cost.** A short answer over HTTP/2 ends with one more frame. That was not measured. By the figure above, streams can still take about 430 MB a core.

**Tests.** `TestRequestsWithoutTheirBodiesKeepNoNewcomerWaiting`, `TestAConnectionIsInUseOnlyOnceItsBodyHasCome`, `TestUnreadAnswersAreBoundedOverAllConnections` and `TestOnlyAConnectionAboveItsShareIsClosedForStreams`.

**A second way.** A model that had not written the fix ended the server again, under the same cap of 1 GiB. The bound counted requests, but one with 400 tiny header fields takes far more than 13 kB once it is parsed. Its script is `guards-streams-still-end-the-pages-server`. A request now counts by the memory of its head (`TestRequestsWithHugeHeadsCountForMore`). With one core, the script's unfinished posts then peak at 543 MB, and with 100 or 28 fields both of its floods stay under 710 MB.

**Still open.** Its unread answers with 400 fields peak at about 940 MB, and ended the server in one run of two. By our reading of the collector's trace, net/http parses the requests of all connections before their handlers get a turn, and only a handler can count a request. Yielding after each read would not bound that, since compressed heads put 32 large requests into one read. It needs a count inside the HTTP/2 server.
