# An interrupted `test cast` made a sound office fail its test

**Found by** a model that had not written the code, on separate processes.

**How it showed.** The second cast lodged every code, so no ballot went through a relay, and the report blamed the relays.

**Cause.** The line counts each credential as an arrival only once, so it saw no crowd when the codes came back.

**Fix.** A test code counts each time that it comes. The test has a forecast of its own, so it cannot pass for a rush of residents.

**Cost.** None.

**Tests.** `TestTestCodesThatAreCastAgainStillShuffle`, which fails without the fix.
