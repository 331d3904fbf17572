# Other tables took the first of two columns

**Found by** a model that had not written the code, after the same fault in a sheet of returns.

**How it showed.** By reading: a tree, an inventory, a clerk's list, a poll book or a letter's template used the first of two optional columns with one heading.

**Cause.** Only required headings were checked.

**Fix.** Each checks the optional ones that it reads, in all their spellings.

**Cost.** None that is known.

**Tests.** `TestTwoColumnsOfOneMeaningAreRefused`, `TestAListWithTwoColumnsOfOneNameIsRefused`. The other three have none.
