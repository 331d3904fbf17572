# A pasted id gave a resident a second letter

**Found by** a model that had not written the code, on separate processes.

**How it showed.** `admit --new` took an id with a no-break space, although the poll book had it with a plain one. The desk accepted both cards, and the book could then not be read.

**Cause.** Tables were normalised and checked, and typed ids were not.

**Fix.** Ids and names from the command line are spelt and checked as cells are. A newcomer's id must differ from every other in more than its spaces.

**Cost.** `admit` refuses what `roll import` does, such as an id of over 64 bytes.

**Test.** `clerk.TestAPastedIDGetsNoSecondLetter`.
