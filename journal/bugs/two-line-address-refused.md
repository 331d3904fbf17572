# A sound address of two lines was refused as stray quotation marks

**Found by** a check of `roll check` with made-up lists, which a model ran. 0.7.0 read the list.

**How it showed.** A street of two lines, with commas as in prose, was a fault unless its row came first. No option helped.

**Cause.** A known office in the office's column was taken for the sign of a swallowed row. But the cell's last line ends with the record's own cells, so with the right number of commas that was the resident's own office.

**Fix.** A known office counts only if one also stands in that column between the marks. Otherwise the cell is named for the clerk to look at, like any that could be either.

**Test.** `residents.TestProseIsTakenForRowsOnlyByAnOfficeBetweenTheMarks`.
