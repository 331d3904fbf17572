# A quotation mark let a formula into a CSV file

**Found by** a model that had not written the code, on real processes.

**Cause.** A reader that splits at semicolons takes the doubled quotation mark in `Flooded;""=1+1` for an empty quotation, and is left with a formula. The guard skipped only spaces.

**Fix.** It skips quotation marks too. All CSV files go through it. It costs nothing.

**Test.** `spreadsheet.TestNoQuotationMarkHidesAFormula`.
