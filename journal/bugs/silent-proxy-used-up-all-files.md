# A silent proxy used up the monitor's files

**Found by** a model that had not written the code, on real processes.

**Cause.** Go's HTTP client lets a dial run on after its request is given up, and a dial through a proxy had no limit of its own. The monitor lost a file for each replica in each round, and never recovered. A replica's handshake with the billboard had no limit either.

**Fix.** Both end after 10 s. So a proxy that needs longer to reach a server is asked anew.

**Test.** `transport.TestASilentProxyHoldsNoDialForGood`. The billboard's limit has none of its own.
