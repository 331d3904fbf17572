# An error repeated a code that was typed in the wrong place

**Found by** a model that had not written the code, on real processes.

**How it showed.** `vote`, `verify` and `check-choice` quoted an argument that they could not use. If that was a voter's code, it went to standard error, which is often logged.

**Cause.** Each message quoted what it was given, and the parser of arguments does so too.

**Fix.** The one place that prints a command's error replaces whatever is shaped like a printed code. It does not go by the checksum, since a mistyped code gives nearly as much away.

**What is left.** A code that was typed without its dashes is not recognised.

**Cost.** A file that is named like a code is not named in an error.

**Test.** `TestNoErrorRepeatsACodeThatWasTypedInTheWrongPlace`.
