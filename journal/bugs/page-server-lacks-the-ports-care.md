# The page's server filled up with idle connections, and kept its old certificate

**Found by** a model that tried on `page` what a replica's port already withstood. Of 15,000 browsers that came in 30 s and kept their connections, 10,904 waited over 3 s. A renewed certificate was not read, and SIGHUP ended the process.

**Cause.** The server had 4,096 places, and an idle connection held one for 15 s. That is 273 new voters a second.

**Fix.** The one server behind the page, the results and the monitor now closes the longest idle connection to make room, takes its limit from its cores and files, keeps to short packets, and outlives a SIGHUP.
A higher limit alone would only have moved the rate. The page and the replicas share the package that follows a certificate's files.
They do not share the list of idle connections: a replica's is bound up with its quotas and its lobby, and the page's follows the states that `net/http` reports, for HTTP/2 too.

**What is left.** Clients that read slowly can still fill the places, each for 90 s.

**Tests.** `web.TestIdleConnectionsKeepNobodyOutAndNoRequestIsCutForThem` and `TestSIGHUPRenewsThePagesCertificate`.
