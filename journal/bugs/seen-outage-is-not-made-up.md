# An office saw an outage, and closed all the same

**Found by** a model that had not written the code, on separate processes, and by the random closes.

**How it showed.** Under the default plan the network was back 8 s before the closing time, and eight voters were lost. So were 40 behind a proxy that stayed down for 37 s, two in seed 309, and three in village seed 1285.

**Cause.** Four special cases dropped a sign. The 100 s of a doubt counted from last call, and so had always run out. Closed connections counted for only 15 s. A voter's word on a lull counted in no question once any had closed. Before last call it took three such voters.

**Fix.** The 100 s count from the closing time, and the other three cases are gone.

**Tests.** `TestAnOutageInDoubtIsMadeUpUnderTheDefaultPlan`, `TestThoseBehindAProxyThatStaysDownLongerAreServed`, and both seeds in `TestClosesThatOnceWentWrong`. All fail without the fix.

**Cost.** A weak sign that still stands now delays every count of its question by 100 s under the default plan too, and liars vote blind meanwhile. It is enough that an office's last three voters are killed together, or that one door lies.
