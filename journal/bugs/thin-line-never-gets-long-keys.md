# A voter on a thin line never got long keys

**Found by** a model that had not written the code.

**How it showed.** With 24 questions of 24 options, every dial on 32 kbit/s was given up before its 79 kB had come.

**Cause.** The time for the keys counted round trips, and not bytes.

**Fix.** A connection that has opened gets the time in which all replicas could send the keys over that line at once. An enquiry has the same, and so has the server's wait for the join. Asking only one replica would be quicker, but a lying one could then hold a voter up until after last call.

**Cost.** If every replica opens a connection and then says nothing, the voter dials again later: by 2 s with one question, and by two minutes with the longest keys.

**Tests.** `voter.TestADialHasTimeForTheLongestKeysOnTheThinnestLine`.
