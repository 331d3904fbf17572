# One stale replica of a parent hid a recorded failure from `verify`

**Found by** a model that read the code. A test with HTTP servers confirmed it. It was not shown on separate processes.

**How it showed.** A parent had recorded an office on the way as failed, and had not sealed. If the replica that was asked for the slots lacked the declaration, the town called its chain current, and so its voters did not look above.

**Cause.** The [fix for seals](verify-believes-cut-off-parent.md) left out the slots: the first replica that answered was believed.

**Fix.** It takes a majority to say that a slot holds no declaration.

**Cost.** Until a parent has sealed, its slots are read twice as often, and three times as often if it has five replicas.

**Left as it is.** `Chain.Climb` counts answers, so a `remote.Client` with patience can count one replica twice, as a trial showed. Neither the replicas nor the voters' programs climb with such a client.

**Test.** `public.TestAStaleReplicaHidesNoFailureAbove`.
