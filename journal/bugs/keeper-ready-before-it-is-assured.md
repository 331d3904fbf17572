# A keeper was healthy before its neighbour could restart on its word

**Found by** a model that had not written the code, on real processes.

**How it showed.** One office of three was dead. The second restarted, and the third did so as soon as the second's `/healthz` was green. It then waited for an order. With half a second between them it started.

**Cause.** A leader found a restarted keeper current only at its next heartbeat.

**Fix.** It asks as soon as that keeper sends it anything, which a starting office does before it is ready. `may-stop` was never wrong here: it lets no majority stop, and a minority starts without keepers.

**Test.** `TestKeeperIsAssuredByTheTimeThatItIsReady` failed without the fix.

**Cost.** A few more messages for each restart, while an office is left out.

**What is left.** The wait stays possible while that keeper lacks entries, and for one heartbeat if the two offices do not keep each other. `/healthz` cannot wait for that, since it speaks for the keeper's own vote.
