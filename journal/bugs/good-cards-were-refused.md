# Good cards were refused for how they were typed or saved

**Found by** a model that had not written the code.

**How it showed.** A scanner on a French keyboard got `REFUSE`. Lists in UTF-16, with quotation marks, in a workbook or with an unread first line were refused whole. The same list with other line ends, or at another desk, was all second cards.

**Cause.** Any unknown text was refused. A list was judged and named by its bytes, and the office compared the desks' keys too.

**Fix.** The number is looked for in the text, under five rows of digits. Other text is `UNKNOWN`, with its line. A list is named by its cards. The office compares only trays, and a desk mixes its key into a name that a clerk has chosen.

**Tests.** `TestACardIsReadHoweverItIsTyped`, `TestAListIsTheSameTrayHoweverItIsSaved`, `followDeskGuide`.

**Cost.** A list or a named tray that 0.9.0 began is another tray now.
