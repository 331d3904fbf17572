# A faulty sheet was partly filed

**Found by** a model that had not written the code, on separate processes.

**How it showed.** One row was refused by its office, and the others were published.

**Cause.** The command left the checks of the log and of the time to the office.

**Fix.** It runs `Book.Judge` on a copy of each office's book first. A count below the floor can still be refused alone, since the other rows decide whether it is needed.

**Cost.** One faulty row holds back the whole sheet.

**Test.** `canvass.TestASheetIsJudgedAsItsOfficesWillBeforeAnyIsSent`.
