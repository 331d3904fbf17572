# An added door that kept failing let lying latecomers in

**Found by** `TestRandomClose`, in about one new seed in 1,000 of a sweep that a model ran.

**How it showed.** With a flapping added door and two closing times 3 s apart, voters who began after the closing time and dated their joins back were served.

**Cause.** Their word holds until the office has heard everyone, and each break of a door's link put that off by a way back. Every question to a door that was down broke its link anew, also long after it had answered for that last call.

**Fix.** Only a door that was up can fail, and one that is known to be down is not waited for longer than a silent one. Once all doors have answered for a last call, no later failure takes that back (`line/hours.go`).

Our first guess was that the questions to a dead door went unanswered. A test of that passed without any fix.

**Test.** `TestAFailingAddedDoorLetsNoLyingLatecomerIn`.
