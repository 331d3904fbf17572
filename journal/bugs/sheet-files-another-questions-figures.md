# A counter-proposal was filed with the initiative's figures

**Found by** a model that had not written the code, on separate processes.

**How it showed.** A sheet had two questions side by side, each with `yes` and `no`. `return --sheet` signed the first pair for both, and printed no count.

**Cause.** A repeated heading was refused only among `town` and `received`. Any other meant its first column.

**Fix.** A sheet is refused if any heading that is read stands in it twice. The command prints each count before it is signed. It costs nothing.

**Test.** `canvass.TestAnAmbiguousSheetIsRefused`.
