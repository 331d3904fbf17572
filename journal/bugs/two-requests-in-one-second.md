# Two requests for a new key had the same date

**Found by** CI, in which `TestAReplacedKeyNeverComesBack` failed now and then.

**How it showed.** A server was amended, rebuilt from a backup, and amended again. `amend sign` said that a later amendment was in force.

**Cause.** Dates are in whole seconds, and the rebuilt directory did not know of the first. By reading, nothing else gives that answer.

**Fix.** `amend request` ends only once its second has passed.

**Cost.** Up to a second for each request.

**Test.** `TestEachRequestForAKeyHasALaterDate`, which fails without the fix.
