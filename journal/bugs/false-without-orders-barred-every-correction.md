# A false `--without-orders` barred every true correction

**Found by** a model that had not written the code, by reading. It was then shown on separate processes.

**How it showed.** The organiser froze a correction without a stopped town's cancellations, and that town's `init` refused it. `freeze` then refused the town's true roll for the next correction.

**Cause.** The next must replace the false one, and every roll had to follow that, which the town could never run.

**Fix.** A roll that `--without-orders` names may follow the vote before a replaced correction. `init` demands that it follow the last vote which its office has set up.

**Not built.** Replacing the first vote a second time would lose what other towns had cancelled in the false correction.

**Cost.** The other offices must start the false correction, leave that town out, and withdraw it.

**Test.** `TestAFalseWithoutOrdersBarsNoTrueCorrection`, which fails without the fix.
