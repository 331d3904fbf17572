# Contested envelopes filled the floor

**Found by** a model that had not written the code, on separate processes.

**How it showed.** A count of one opened ballot and many contested envelopes was published.

**Cause.** The floor went by all ballots received.

**Fix.** It goes by the opened ones. Such a town must still be able to make a true return, so one without a count can set contested ballots aside. A guest can thus add a late envelope too.

**Cost.** More towns need a neighbour to count with.

**Test.** `record.TestContestedEnvelopesHideNoChoice` and `canvass.TestContestedEnvelopesFillNoFloor`.
