# A lying replica and a voter can cast a copy of a stranger's ballot

**Found by** a model that read the protocol (`strangers-ballot-is-copied`). It is still open.

**Cause.** A ballot is true in any run. A leader can drop a run once it has opened its envelopes, and hand one of the ballots to a voter for the next run.

**A wrong guess.** [An earlier entry](../collusion.md) said that binding a ballot to its run takes a second round with every voter. It does not. The voter knows the secret of her token, and makes her deposit after she has seen the roster. So she can add an **endorsement**: a signature of the run by the token. Nobody else can endorse her ballot for another run.

**The attempt.** [This patch](strangers-ballot-is-copied.patch) adds 64 such bytes to each envelope, and a replica saves only endorsed ballots. In the simulator the marked test then passed: the copy did not count.

**Why it was not kept.** A voter commits to her envelope before the roster, so the endorsement cannot be under the checksum that protects the envelope from the relay. A relay that changed one byte of it cost one of 40 voters her vote for good: her entitlement was spent, and she had no receipt. The relay knows whose envelope it damages, so it could pick its victims. That is far worse than the copy. The patch also leaves the endorsement unencrypted, which a real one must not, since the relay could match it with the public tokens.

**What might work, and was not built.** A run with a false endorsement would be void as a whole, which costs nobody a vote. But then any voter could void every run unblamed. So the office would have to prove to the relay that one envelope's endorsement is false, and the relay would open the deposit that holds it. That is a third trip to the relay and a new kind of verdict, in both recounts, and one more signature to check for each ballot. So this bug is not shown to be a limit of the design.

## The check

A model that had not written the attempt applied the patch to the commit that added it, and got both results again: the copy did not count, and a relay cost one of 40 voters her vote.

It saw a second way, which was not built either. The copy works because only the leader sees what a failed run held. A relay could hand each mixed run to a majority of the replicas before the leader gets it, and they could refuse its tokens in any other run. No honest device uses a token twice, so nobody honest would be refused. But every run would wait for one more round trip and a write to disk, and the replicas would have to open each failed run. With two ways untried, the bug stays a known issue.
