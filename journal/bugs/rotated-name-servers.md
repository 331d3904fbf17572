# With `options rotate`, a silent name server made sound offices look down

**Found by** a model that read Go's resolver beside ours. With two name servers, one of them silent, six of six runs of `monitor` and `check` called sound replicas silent.

**Cause.** The second try of a look-up refused the first name server that its resolver turned to. With rotation, that was the sound one half of the time.

**Fix.** The tries of a look-up share one list of the servers, and each asks only its own. A fourth try asks the first of the list. We did not parse `resolv.conf`, which the resolver does already.

**Test.** `transport.TestOneSoundNameServerIsFoundWhereverEachTryBegins`.
