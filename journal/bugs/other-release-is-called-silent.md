# An upgraded office called its keepers silent

**Found by** a model that had not written the code, on real processes.

**How it showed.** With the others still on 0.9.0, it pointed to `leave-out`.

**Cause.** The link now fails in the handshake, so no message showed the other version.

**Fix.** The server tells the replica of such a refusal. Another manifest gives the same, so the text names both.

**Cost.** None that is known.

**Tests.** `replica.TestKeeperThatRefusesTheLinkIsNotCalledGone`.
