# At the close, followers flooded their leader with openings

**Found by** two models that tested 0.7.0 as separate processes, with 32 questions of 32 options.

**How it showed.** Followers broke their link to the leader with "too much is waiting to be sent", and once the term changed.

**Cause.** Each question's errand sent the whole backlog again every 250 ms, and each opening holds the key set. That is quadratic in the questions.

**Fix.** A follower passes an entry to the same leader again only after a pause, which doubles from 200 ms to 2 s. A new leader gets it at once. An entry that is lost twice now waits a little longer.

**Test.** `TestAFollowerDoesNotFloodItsLeader`.
