# `verify` believed one cut-off replica of the parent

**Found by** a model that ran `verify` against separate processes.

**How it showed.** One replica of the parent was cut off from its peers, which sealed the total. Ten seconds later, 7 of 24 checks said that the parent had no seal so far. No ballot was called counted falsely.

**Cause.** The same as in [one stale replica](one-replica-says-nothing-there.md), for chains: the first replica that answered was believed, and its town passed that on as current.

**Fix.** It takes a majority of an office to say that it has no seal. With fewer answers the chain is not current.

**Cost.** Until a parent has sealed, its children's replicas ask it twice as often, and three times as often if it has five replicas.

**Weighed.** A replica without a leader could call its chain not current. It learns that only after some seconds, and a follower that is merely behind never does.

**The first fix counted answers, not replicas.** A model that read it saw that a `remote.Client` with patience asks the one replica that it reaches again, and so makes a majority of it. Neither `verify` nor a replica climbs with such a client, so only other programs could meet this. Now a `Reader` names its replica, and `api.Search` holds the rule, for seals and for recorded failures. The other majorities of `api/remote` and its callers were read, and count each replica once.
We did not make `Read` pass over a replica that has answered: one that is only behind may have the thing a moment later.

**Tests.** `public.TestAStaleReplicaHidesNoSealAbove`, `remote.TestAReplicaThatIsAskedTwiceIsNoMajority`.
