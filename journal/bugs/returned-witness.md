# A witness that came back was not counted

**Found by** a model that tried the lists of witnesses.

**How it showed.** Every witness office lacked a replica. In one of them that replica came back as a second failed, and the office saved nothing, with a majority of each.

**Cause.** A list left out the silent witnesses of one office, and a reading could rest on the others of that office alone. So every note needed those very witnesses.

**Fix.** A list names the silent witnesses of all offices, and a reading that does without them needs all the others. A note then needs the others in just one office, any one, and the list can follow each change.

**Cost.** A restart waits if witnesses have changed places in the 2 s before it. The stall [remains](../limits.md) if they change places in all offices at once.

**Test.** `replica.TestWitnessThatComesBackMakesAMajority`.
