# A killed `vote` left a hidden copy of the choices for good

**Found by** a model that had not written the code, on separate processes.

**How it showed.** A kill during a save left a hidden draft of the wallet, the choices or the receipts. No later run removed it.

**Cause.** Nothing looked for drafts. Their names were the file's with digits added, so those of `A-1` could not be told from those of `A-12`.

**Fix.** `durable.Replace` names its drafts as `durable.Create` does, and shares its code in place of a library's. Whoever takes a wallet's lock removes its drafts.

**Left.** Drafts of earlier releases stay, as do those of a file that `--receipts` names, and all if `vote` is never run again.

**Cost.** Each run lists the wallet's directory once.

**Test.** `native.TestNoDraftOutlivesTheNextVisit` kills real writers. It failed before.
