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

## PDF files for a print shop

This is not in the product. [The patch](three-commands-and-pdf.patch) has it, and applies to commit 2b6b4e6e.

A city's letters were hundreds of HTML files, each to be printed from a browser, and all in one language.

| Option | Result |
| --- | --- |
| Have a browser print the HTML | Not built. It keeps one layout and any template, but every town would have to install and drive Chromium |
| **Kept:** a second layout, drawn with the library fpdf | What all letters of a file share is stored once, so a letter adds only its address, code and barcode. A test holds its words against the HTML letter's, which answers the fear above that two letters would drift apart |

The real command wrote a million letters in two languages, once in each format, on three shared cores of a busy machine.

| | CPU | Memory | Files | Size |
| --- | --- | --- | --- | --- |
| HTML | 66 s | 193 MB | 2,021 | 1.7 GB |
| PDF | 104 s | 381 MB | 102 | 1.5 GB |

**So PDF misses the aim of costing no more than HTML.** The library builds a whole file in memory, and formats each line with `fmt`. Smaller files would save memory and defeat the purpose. A writer of our own would save both, and was not worth keeping up for a job that takes a city two minutes.

Fonts that cover every script are tens of megabytes, and the library cannot join or reorder signs. To refuse a town's whole list for one name would be worse, so such a letter goes into an HTML file, where the browser has the fonts.
Poppler read the text and drew the pages, another library scanned both codes from those at 200 dpi, and qpdf found no fault in a file of 10,000. The files are not PDF/X, and no real print shop has tried them.
