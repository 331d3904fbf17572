# An address of two lines was taken for stray quotation marks

**Found by** a model that had not written the code.

**How it showed.** A list with a quoted address whose second line was `Northby,NY 10001` was refused.

**Cause.** Any separator without a space made the lines rows.

**Fix.** If all other rows at the start of the file have every column, a shorter line is no row. The cell is still named to the reader.

**Cost.** None that is known.

**Tests.** `TestALineThatIsShorterThanEveryRowIsNoRow`.
