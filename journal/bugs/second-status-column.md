# A second column `status` was ignored, and an unfinished count was filed

**Found by** a model that had not written the code, on real processes.

**How it showed.** A sheet joined two exports. One column `status` said `ok`, and the other `counting`. The row was filed, and the result passed by 40 to 30 where the whole count made it 50 to 80.

**Cause.** The reader looked up each known heading, and so saw only the first column of a name.

**Fix.** It now goes through the sheet's own columns. Each one that is headed as a count's progress must say that the count is finished, and two of one name are refused. That includes the names that programs give to a repeated column, such as `status.1`, `status_y` and `Table2.status`, the last of which a check by another model added. Every other optional column of the officials' tables already had its check for repeats, or is under a check value.

**Cost.** None was measured.

**Test.** Seven rows in the table of `canvass/sheet_test.go`.
