# A household on a slow line loses votes when a replica dies at last call

**Open.**

**Found by** a model that tested the page in Chromium and Firefox against separate processes.

**How it showed.** Four voters shared a phone with a round trip of 1.5 s, and the leader was killed 2 s before last call. They came back about 4.5 s apart, and two or three were not served. A round trip of 0.3 s lost none.

**Cause.** Each vote has its own WebSocket, and a browser opens one to an address at a time. The office waits for one voter's way back.

**No mend was built.** These were weighed:

| mend | why not |
| --- | --- |
| Spread a page's votes over the replicas | Two replicas are left, so four votes need 9 s, and the office waits 6.85 s |
| Carry all of a page's votes on one connection | It would work, and is another protocol between voter and door |
| Have a join declare its household, and the office wait that much longer | It would work. It changes the join, the roll call and the timing of every close, and lets one voter lengthen that wait |

**Test.** `voter.TestAHouseholdIsBackWithinTheWayBack`, which is expected to fail.
