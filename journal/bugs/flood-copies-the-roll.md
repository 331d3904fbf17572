# A flood passed by naming credentials, or by not reading

**Found by** a model that had not written the code, among the documented limits. Neither was run on real processes.

**At a replica,** an address lost its bad name by any credential on the roll, which is public. Now only a signed join counts, and one credential counts at most eight times in 10 s. An enquiry is unsigned, so it counts only through the join that follows it.
That costs one more check of a signature for each join from an address without a good name. Visitors who only enquire can give a shared address a bad name, which matters only while the lobby has a wait.

**At the page's server,** a client that did not read its answer held a place for 90 s. A server that is full now closes one that has carried under 2,000 bytes a second for 10 s. That can also cut a request whose handler has waited so long for an office.

**Tests.** `TestAFloodGainsNothingByCredentialsFromTheRollOrByOneOfItsOwn` and `TestThoseWhoDoNotReadTheirAnswersGiveWayToNewcomers`. Both fail without the fix.

**What is left.** A flood from many addresses, or with many residents' codes, is a rush for all that an office can see. Any flood that is turned away still counts as lost time, and so can hold an office until its hard stop: a voter may share its address, and to close on her would be worse. That is *flood-holds-an-office-open*, and `TestAFloodHoldsUpNoClose` is marked. No fix was tried.
