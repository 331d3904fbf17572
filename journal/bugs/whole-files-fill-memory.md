# Each reader of `/all.*` had megabytes of its own

**Found by** a reading of the code of 0.7.0 by a model. It was not shown at full size.

**Cause.** Every request built the whole answer, and the server holds 4,096.

**Fix.** Readers share one copy, which is made anew after a second.

**Test.** `web.TestReadersOfAWholeFileShareOneCopy`.

Our first fix let 64 be in hand. A reading of it by a model pointed out that 64 slow readers would then hold up all others.
