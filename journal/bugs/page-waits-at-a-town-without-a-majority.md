# The page kept its voter waiting for ten seconds at a town without a majority

**Found by** a model that had not written the code. It came with [the fix of a hidden withdrawal](cut-off-replica-hid-a-withdrawal.md), and was never released.

**How it showed.** Every run of the power cut was called void, since its simulated voters lagged. We blamed a busy host. But the lag was 5.71 s in each run, whatever the host did, and only in the three towns that were down.

**Cause.** The word of a replica without a leader needs a second, and the enquiry waited for that until its limit. Its dials to the dead machines stayed open for as long, and each sent a packet a second.

**Fix.** After an answer that turns nobody away, the page waits 4 s for a second one, or twice as long as the first took. The commands that must have a majority wait as before.

**Cost.** If the majority takes longer than that while a cut-off replica answers at once, a voter learns of a withdrawal only when she casts.

**Test.** `voter.TestATownWithoutAMajorityKeepsNoVoterFromTheQuestions`.
