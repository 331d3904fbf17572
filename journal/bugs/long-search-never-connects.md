# After a long search, a very slow line never connected

**How it showed.** An office was paused for three minutes. Voters on round trips of 2.75 to 4.5 s, who all connect at a new visit, never got in again. Those on 2.5 s got in only by luck.

**Cause.** A first frame takes three round trips. A search's first dial had 15 s, and later ones 5 s, or 8 s in one round of three. A browser that asks by `fetch` first spent that time on two handshakes, so it could fail even on the promised 1.5 s.

**Fix.** Every dial has time for the quickest connection that the visit has made. A voter who has made none gets a dial of 15 s after every six pauses, at each door in turn. A browser whose dial ran out after an answered `fetch` dials blind the next time.

A long dial after every four pauses would be back sooner. It sent a silent office 307 packets in five minutes, where the limit is 300. The mean of 100 searches is now 291 in place of 289, and at a large office 153 in place of 144.

**Tests.** `TestALongSearchConnectsOnAnyLineOnWhichANewVisitDoes`, `voter/slowline_test.go` and `TestAskingFirstDoesNotUseUpEveryDialOfASlowLine`.
