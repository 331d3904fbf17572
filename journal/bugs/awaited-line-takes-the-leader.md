# An overloaded leader spent its core on asking whom it awaits

**Found by** a model that ran `faults/overload-32`, after the last fixes to the close.

**How it showed.** The office served 30 to 45% of its voters, where 0.7.0 served about half without AVX-512 IFMA, and all with it. Service stopped near the closing time, and the total came 51 to 97 s after it.

**Cause.** After last call the leader went through all voters whom it awaits, in each of their 32 lanes. It did that once for each lane, and twice for each join.
0.7.0 did too, and got away with it. Now a close waits for everyone whose connection breaks near last call. A leader that fell behind had its doors send their voters away, awaited them all, and so fell further behind.
In a profile that was 68 of the leader's 108 CPU-seconds.

We had guessed that a close checks each listed request once for each lane, and blamed the logging of claims, the confirmations and the second trip to the relay. The first is true, and takes under a second. The profile showed none of the others.

**Fix.** A join only moves the lanes on by the time. Who is awaited is worked out when a turn ends, once for all lanes, and lanes that share a last call are compared with it once (`line/hours.go`).

**Test.** `faults/overload-32`, which fails without the fix on both kinds of processor. In single runs with IFMA it served 29.5 and 44.7% before, and 100 and 99.8% after. [Its floor](overload-floor.md) has a later fix.
