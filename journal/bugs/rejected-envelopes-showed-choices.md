# Rejected envelopes showed voters' choices

**Found by** a model that had not written the code, on separate processes.

**How it showed.** Two ballots and 18 rejected envelopes were published as a count of 20. An envelope that was rejected and then admitted on appeal changed one figure by 1.

**Cause.** An envelope was known as such only while it was contested.

**Fix.** The command works out from the published returns how many invalid ballots can be such envelopes. They fill no floor, and admitting one is a ruling.

**Cost.** A town with too few other ballots keeps rejected envelopes among the contested, where they can raise a needless doubt.

**Tests.** `canvass.TestRejectedEnvelopesFillNoFloor` and `TestAnAppealShowsNoRejectedEnvelope`. Both fail without the fix.
