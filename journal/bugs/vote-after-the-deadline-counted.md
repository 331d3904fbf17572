# A voter who came after the law's deadline was counted

**Found by** a model that had not written the code, on real processes.

**How it showed.** The plan named a `deadline`. On a calm evening a resident first ran `vote` 85 s after it, and her ballot counted.

**Cause.** `freeze` turned the deadline into a closing time, and the manifest did not say which the plan had named. An office took everybody until it closed.

**Fix.** Manifest 7 says whether last call is *firm*. `Line.missedDeadline` then refuses a voter if three things hold: her own device dates her after last call beyond doubt, the office has no earlier request of hers, and it has no sign that anybody was kept out. The last is the rule by which the doors shut: an interruption or a faint sign whose way back reaches past last call, or a straggler. A waiting room that holds voters is such an interruption.

**What was not chosen.** To excuse everybody after any interruption of the evening is simpler, but a failover of 3 s, a minute before last call, would then void the deadline. To refuse in spite of an interruption would lose a punctual voter who has changed to a second device.

**What failed on the way.** The first version made a test with a `deadline` firm too, which `freeze` then refused for its unusual form. The second verifier also had that form without the new fields, and refused every manifest with a test. A test is now never firm.

**Cost.** Nine bytes for each question in the manifest. After trouble around last call, honest latecomers still count until the closing time. A punctual voter whose first device reached no server, in an outage that the office has not seen, is refused on a second device. She can still vote on the first. A latecomer who lies about her date is believed, as before. A manifest of version 6 does not say what its plan named, so it behaves as before.

**Tests.** The script `line/testdata/deadline.txt`, and `setup.TestAPlanMayNameTheVotersDeadline`.

## Punctual voters were refused

**Found by** another model that had not written the code, on real processes. The fix above had caused it.

**How it showed.** A voter cast 6 s before the deadline while her own network was down, and was back on the same wallet 16 s before the closing time. She was refused if the question had been extended, if her clock was wrong by minutes, or if her try had ended over two minutes before the deadline. `vote` then said that she had begun in time, and the open office declined her notice.

**Cause.** A device carries a date over a break only by its own clock and the manifest's planned hours. That had mattered only after the closing time. The errand that leaves a notice dates her rightly, by a majority's clocks and hours, but it never asked for a vote.

**Fix.** That one dating now serves both ends. If it finds her punctual in a firm lane that is still open, she joins again, once, and the join's field `Earlier` has her date. That field was chosen over a longer `Waited`, which dates every question at once, and which an office takes for time in which it kept her out.

**Cost.** She is served after two refusals and a majority's dating, which is four more dials. If she also votes in a question that was not refused, she is dated only when that has its answer. Should the closing time pass meanwhile, she leaves a notice.

**What is left.** A second device that knows nothing of her first try is refused, since it cannot be told from a latecomer's. The guarantees now [say so](../../docs/guarantees.md#unseen-outages).

**Test.** `voter.TestAPunctualVoterGetsPastAFirmDeadline`.

## Trouble at another time voided the deadline

**Found by** the same model, on real processes.

**How it showed.** One voter's own network was down over one question's deadline. A resident who came 21 s after another question's deadline, 100 s later, was counted under a clean seal. In a second run a latecomer was refused 60 s after the deadline. The leader was then restarted, which took 34 ms, and 40 s later she was counted.

**Cause.** `mayHaveKeptOut` asked whether the leader had ever met a straggler, and took every later interruption for a sign.

**Fix.** A straggler counts only for a last call that her way back reaches. An interruption counts only if it began within a minute of last call, or if the office turned voters away.

**What was not chosen.** The rule of the doors takes everybody to be heard 5 s after last call, and the limit could have been that. But a leader that fails just then can take the signs of an outage with it, and refusing a punctual voter is worse than serving a late one. For that reason one straggler also still voids her own deadline. Showing her on the seal would change the rule of the close, and was not tried.

**What is left.** A new leader does not inherit stragglers who were too few for an interruption. So if the leader changes over a minute after last call, the deadline holds again.

**Test.** The last three cases of `line/testdata/deadline.txt`.
