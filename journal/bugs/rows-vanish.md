# Rows of a list vanished or shifted, with status 0

**Found by** a check with files as people save them, on the real commands, which a model ran on 0.7.0.

**How it showed.** Ids sorted above the header of a list for `cancel`; two ditto marks; one LF in a file of CRs; a row of formulas with no values; an unquoted comma before an empty last cell. Residents got no letter, or both a paper and an online ballot. Two sound files were refused: one with a heading of two lines, and a workbook with a query in UTF-16.

**Cause.** The reader passed over whatever it did not recognise, and had one rule for the register and another for other tables. It looked for the header by physical lines, and chose one kind of line end from the start of the file.

**Fix.** One function, `kindOf`, gives the account of every row of every table, and titles are named. Line ends are always translated, and the header is read as a record. A cell of several lines that reads as two rows is a fault. Widths count empty cells. The pass that checks a workbook's parts notes the cells that the library would misread. `cancel --list` also refuses `7` where the poll book has `007` too, unless the name tells.

**Test.** `residents.TestEveryLineIsAResidentOrIsNamed`, `TestNoRowOfAnyTableIsPassedOver`, `TestCellsThatReadAsSomethingElseAreNamed`, `TestAQueryInAWorkbookIsNotRead`, `clerk.TestAListNamesOnlyThoseWhoAreMeant`.

Our first rule for ditto marks was "a further line reads as a row". It refuses every address of two lines in the first column, whose last line has all the other cells after it. Two lines must read as rows. Our second rule counted commas, and a check of the fix, which a model ran, broke it both ways: it refused an address with a house number first, also in the product's own `letters.csv`, and missed rows shorter than the marked column. A line now reads as a row if it has a known office, or an id like its neighbour's. That rule missed ids written in groups, as a third check showed; the third rule compared them word by word, and a fourth check broke it with ids of other lengths. The rule now ignores what ids look like. Swallowed rows have separators as the file writes them, and prose has a space after each. What is still in doubt, a spaced row in a file without spaces or offices, is named by `roll check`, and `cancel --list` looks it up in the poll book (`residents.TestStrayMarksAreFoundWhateverTheIDs`). The second check also showed ids that fall from 198 being taken for a count at 99.

A later check found that `cancel --list` passed over a second header with other columns, and cancelled the wrong residents. `kindOf` had mended that already. In a plan, `Floor` silently replaced `floor`; two keys that differ in case are now refused (`setup.TestFaultyPlansAreRefused`).
