# A correction put a mover on two rolls, or kept a dead one

**Found by** a model that had not written the code.

**How it showed.** With paper for one question at her old town and for another at her new one, she was on paper at both for every question. If she died at the new town, the old one kept her.

**Cause.** An office with any paper of hers looked at no other office.

**Fix.** Only the first office that gave her paper keeps her, and only if the last has not cancelled her.

**Tests.** `TestAMoverWithPaperInTwoTownsIsOnOneRollAndIsOwedTheRest`, `TestAMoversPaperBallotFollowsHerIntoACorrection`.

**Cost.** The later town returns her ballot as unregistered, which its import tells it.
