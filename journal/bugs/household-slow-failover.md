# A household on a slow line lost votes when a replica died at last call

**Found by** a model that tested the page in Chromium and Firefox against separate processes.

**How it showed.** Four voters shared a phone with a round trip of 1.5 s, and the leader was killed 2 s before last call. They came back about 4.5 s apart, and two or three were not served. A round trip of 0.3 s lost none.

**Cause.** Each vote has its own WebSocket, and a browser opens one to an address at a time. The office waited for one voter's way back. And a dial's time ran while it stood in the browser's queue, so it was often given up in mid-handshake.

**Fix.** A join says that its page is shared. Near last call the final batch then waits for one more dial, so each vote holds the office for the next. Its claim is logged at once, so that the next leader has met it. On the page, a dial has its time anew whenever the queue has moved.

**Cost.** A flag in the join. A shared page that joins near last call delays the final batch by 5 s, or 10 s on the slowest line. A liar can do that twice for each credential and term, with 12 s. That lets no latecomer in.

**Wrong guess.** The office's wait was thought to be enough, and the script passed with it. A model of the queue then showed gaps of 14 s between two votes, from dials that had run out.

**Weighed.** Spreading a page's votes over the replicas only halves the time. One connection for all of them is another protocol. Declaring the household's size would have to go into the roll call.

**What is left** (*household-casts-in-outage*). Votes that were cast while the office was down have never been met. The final batch waits for them, but those who get through after the closing time, and after the office has heard everyone else, are refused as unheard. To take their word for longer, the office would have to take that of every latecomer who sets the flag, so that was not done.

**Tests.** `simulation.TestAHouseholdOnASlowLineIsServedThroughAFailover`, `TestAPageThatKeepsReloadingHoldsNoOfficeOpen`, and `voter.TestEachOfAHouseholdIsBackWhileTheOfficeWaits`. The last replaces a test that wanted the whole household back within one way back, which no queue allows. `TestAHouseholdThatCastsInAnOutageIsServed` is expected to fail.
Another model checked that one reloading or shared page strands nobody, even with 2 s of overtime.
