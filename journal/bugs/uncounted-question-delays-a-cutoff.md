# A question that was never counted let replaced keys go on sealing

**Found by** a model that had not written the code, by reading. It was never released.

**How it showed.** All of a town's keys were replaced while a closed question waited for its holders. A seal by the old keys still passed. An unfinished test vote would have had that effect for the whole vote.

**Cause.** A replica signed no cutoff while a closed question lacked its seal, in case it had signed that seal before a restart.

**Fix.** It waits only while it is building a sealed log, after which it knows whether the log has the count. A seal that comes later gets a second cutoff.

**Test.** `TestAQuestionThatWaitsForItsCountLetsNoReplacedKeySeal` failed before the fix.

**Cost.** One more cutoff for each such question.
