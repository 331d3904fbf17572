# A footer got a code, and ids were rounded

**Found by** a check with files as people save them, on the real commands, which a model ran on 0.7.0.

**How it showed.** `2,Total,NORTH` and `Page 1 of 1` under ids with a space became residents, and raised the quorum. Numeric ids of 16 digits changed their last, and `1e+05` was taken for an id.

**Cause.** Only an id that was text among numbers counted as a footer. The library rounds to 15 digits before it formats, and our pattern knew only a capital E.

**Fix.** A row is also named if its id is the count of the rows above and shorter than all of theirs, if its name is a word for a sum, or if its words are unlike the first id's. An id in a numeric cell of 10¹⁵ or more is a fault. So are the ids of the reserve, and two offices that differ only in where a dash divides their digits.

**Test.** `residents.TestEveryLineIsAResidentOrIsNamed`, `TestCellsThatReadAsSomethingElseAreNamed`.

This is still guessing, and cannot be more: a footer that is written just like a resident is one, to any reader.
