# A lying leader's sheet could hold voters long after it was switched off

**Found by** a model that had not written the code, by reading.

**Cause.** A follower signed a sheet of any life.

**Fix.** It signs none that lives longer than an honest one, which is 2 min.

**What stays.** A liar that goes on leading can still hold voters for all but 2 min of the last call. We wrote a rule by which a follower whose door has been idle for a minute signs no more, and dropped it unrun. One voter a minute defeats it. And the followers of a small town see no voters even when it is full, so it would have shut honest rooms.

**Test.** `door.TestAFollowerSignsNoSheetThatWouldLongOutliveItsLeader`.
