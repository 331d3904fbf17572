# By default the page's server learned each voter's town

**Found by** a model that had not written the code, in the documents of 0.9.0.

**Cause.** To load faster, the page asked for the part of the manifest that the start of a code names.

**Fix.** Every voter fetches the same files, unless the organiser gives `--no-whole-manifest`.

**Cost.** With 1,953 offices a first visit fetches 1,432 kB in place of 846. In one run on two busy cores the questions came after 32.1 s at 0.4 Mbit/s and 4.6 s at 4, so the default misses the targets of 20 s and 3 s.

**Tests.** `page.TestEveryCodeHasThePartOfItsOffice`, and the check of requests that ends `TestBrowser`'s votes. The limit of 850 kB now holds for the page in parts, and the default has one of 1.5 MB.
