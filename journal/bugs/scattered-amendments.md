# Scattered amendments made archives fail the audit

**Found by** the model that wrote amendments. It was filed as the trust assumption *scattered-amendments*.

**How it showed.** Two officials with a server's key give each office other amendments. A reader collects them all, and wrote a file that it then refused as larger than 8 MiB.

**Cause.** One limit served for what a server sends and for what a reader stores. And nothing bounded how many lists one office could teach a reader.

**Fix.** A reader takes no further list from an office that has taught it 8 MiB, which is more than an honest one can show. A stored list may have 1 GiB. One lying office can bring 1,953 honest ones to hold half of that.

**Tests.** `TestAnArchivePassesWithAllThatALiarHasScattered` fails with the old limit. It replaces a test that wanted at most 16 amendments of a server in an archive, which no right program can grant: any of them may have signed what an honest office has logged.

**What lost, on paper.** To keep only those whose keys are used fails, since a download checks no relay's or holder's signature. A list for each office stores as many.

**Cost.** None without such a flood. With one, an archive grows by up to 500 MB, and each signature of that server is tried against all its keys, so its audit is slow. That was not measured at full size.
