# Behind a name server that ignores AAAA, sound offices were called silent

**Found by** a model that had not written the code, on separate processes.

**How it showed.** `verify`, `results`, `check`, `audit` and the monitor gave up on replicas that were well.

**Cause.** The resolver waits 10 s for both kinds of record, and those commands wait less.

**Fix.** After a second, a look-up also asks for IPv4 alone. That answer serves only until the whole one has come, so a machine with nothing but IPv6 still gets through.

**Cost.** A slow look-up makes a second query.

**Tests.** `transport.TestIPv4ServesUntilANameServerHasAnsweredForIPv6Too`.
