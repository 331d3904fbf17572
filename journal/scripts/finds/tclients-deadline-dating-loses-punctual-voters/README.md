# Under a `deadline`, a punctual voter on her own wallet is lost if she reaches no majority, or has a slow line (rank 1)

**Promise.** guarantees.md, "At the close": "A voter who is back before the closing time is served, whether or not anybody saw the outage. Under a `deadline` she must be back on the same device", and "A voter whose line has a round trip of 1.5 s ... is served". The only stated exception is the second device.

**Steps.** Two voters cast a little over two minutes before the deadline, while their own network is down. Both run `vote` again on the same wallet, after the deadline and before the closing time. Their clocks are right, and their towns are calm.

1. One is back 40 s before the closing time, and can reach only the leader, as behind a firewall or a broken route. She is refused as `closed` at once. The device then dials the other two replicas for a minute, and never joins again. It says "Your office has not confirmed your notice ... Run this command again within a day of the close", although the town was open when it refused her. The seal has `not-served 0` and no mark, and there is no notice. She would be lost at any time of the twelve minutes.
2. The other is back 20 s before the closing time, with a round trip of 1.4 s. The two refusals and the dating take longer than that, so she can only leave a notice. The journal names this cost, and the guarantees do not.

With `CONTROL=1` the plan has the same hours under `closes`. With the same faults both are saved, in 0.1 s and 7 s.

**Cause.** The first join leaves out the tries that the wallet has (`askingSince` drops a try that ended over two minutes before last call). `askAsPunctual` follows only after a refusal, a second replica's refusal and `dateAttempts` by a majority: five dials in all.

**Fix to try.** A join's date is the voter's own word anyway, so it needs no majority. Date the tries by the first door's clock, which its briefing or ticket has, and join again on that connection.
