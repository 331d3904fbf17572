# A second device with fewer questions cost a vote

**Found by** a model that tested two devices with one code in the final batch.

**How it showed.** One device had answered two questions, and the other one. They took the place from each other every second. If the final batch got the second, the other question was lost.

**Cause.** The newer join always won, since the older connection may be dead.

**Fix.** From 10 s before last call, a device keeps its place if it wants all that the other does, and more (`line/admission.go`).

That alone made a new bug, which its test found: if the first device was dead, its run dropped it and ended before the second had asked again. The entry now waits for that too.

**What was left until [lodging](../pool.md).** Two devices that each have a question of their own (*two-devices-different-questions*).

**Tests.** `TestASecondDeviceWithFewerQuestionsCostsNoVote`, `TestADeadDeviceWithMoreQuestionsKeepsNoOtherOut`.
