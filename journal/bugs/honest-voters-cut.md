# Honest voters were cut from run after run

**Found by** two models that tested 0.7.0 as separate processes, one with shaped links and one with browsers.

| how it showed | cause | fix |
| --- | --- | --- |
| A voter with 12 questions on 32 kbit/s was never served | Its extra time began at 0.1 s and doubled to 3.2 s, while its delays doubled too | Its next join comes behind the late answer, and so shows how long that took. It gets that time, up to 8 s. A last run's entry waits as long as the answer would take at 32 kbit/s |
| Of two waiting devices, neither voted | Any join with a ticket that was no later counted as the seated device coming back | A join with another ticket leaves a device alone whose answer is not yet overdue |
| A household on a slow phone missed its gathering | A run waited only for the stated work, though the next batch was half an hour away | At a quiet office every run is as patient as a final one |
| A voter whose answer was lost was never told the gathering | The client took no *queued* frame while it had an unsettled token, since members of a run get those too | Only voters in the queue are given a time, so a time shows that the run is over |

**Cost.** A silent dropout holds a quiet office's batch for 2 s. A voter on a thin line loses its first run. A device that comes back with a new ticket may wait a second.

**What is left.** Two devices that want different questions still take the place from each other, and the one that is away at the last run loses the questions that only it wanted. It is listed (`TestASecondDeviceWithFewerQuestionsCostsNoVote`).
We did not let the device with more questions keep the place: its connection may be dead, and then the live one would miss the batch.

The thin line took [a second fix](thin-line-loses-its-time.md).

**Tests.** `line/testdata/cut.txt`, `TestOneOfTwoDevicesInTheFinalBatchVotes` and `TestAVoterWhoseAnswerWasLostIsToldTheGathering`.
