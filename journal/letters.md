# A million letters

0.8.0 took 1,253 s of CPU and 2 GB for a million letters. It drew the same QR code as a PNG for each, and held every letter and the whole poll book.
The floor is the key that is derived from each code, to check it against the roll: 14 µs a letter. The roll and its tree take 100 MB.

The figures are CPU-seconds for a million, from `go test ./internal/officials/letters -bench Print`, with the barcode. The machine was loaded, and two runs differ by up to 3.

| Change | After it |
| --- | --- |
| One QR code for each file, the common text filled in once, and the codes read side by side with the poll book. These were not timed apart | 77 |
| A column is first looked up by its heading as it is, without folding its case | 63, 65 |
| Check values without `fmt` | 65, 65: no gain that could be seen |
| One action of the template for the whole address | 64, 64: hardly any |

The whole command took 57 s and 189 MB for a real million, in one run, and wrote 1.4 GB. It collects garbage at 30%, since the default would double the roll.
Of its time, the keys are 23%, the template's reflection 25%, the barcode 11% and the kernel 10%. A renderer of our own would save most of the second, but officials edit the template, and there would be two letters to keep alike.

The card's number would identify a row without deriving the key. We kept the key, since it alone shows that the manifest holds the code.

Memory is higher if a list was sorted anew, since the rows in between are then kept, or if the box has classes or several places, since its rolls are joined. Neither was measured.

The barcode is one dashed line in SVG, of about 300 bytes. Chromium printed 500 letters to PDF, and zbar read both codes on the first 40 pages at 200 dpi, each with the poll book's number. No real printer or hand scanner was tried.
