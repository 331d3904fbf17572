# A succession in another vote barred the replacement of a host

**Found by** a model that had not written the code, on real processes.

**How it showed.** Two votes were deployed from one folder. Once an official was replaced in one, `deploy hosts --replace` refused the other, and advised a change that a frozen manifest cannot have.

**Cause.** It made the checks for an office's first set-up again. `init --replace` does not.

**Fix.** Nor does `deploy hosts --replace`. It still holds the entry and the rolls against the manifest.

**Test.** `TestAHostIsReplacedAfterASuccessionInAnotherVote`.

**Cost.** None.
