# `vouch` cut a damaged log, and outlasted its start

**Found by** models that tried the officials' tools, and one that read the log's code.

**How it showed.** With one bit flipped, `vouch` exited with 0 and cut 17,687 bytes to 226. After a start that came to nothing, the next still needed no witness.

**Cause.** It wrote behind the last sound record without looking further. Its record held until the next write, which a waiting replica never makes.

**Fix.** It refuses a log that goes on behind an unsound record, and still accepts a torn last write. A start writes a mark behind the word at once.
The word now also lets an office write, and so must end when the witnesses are back. Our first version had each leader decide that, and a model showed a restart bringing the word back, and a restore going unnoticed. The process that holds the word now ends it.

**Tests.** `replica.TestVouchLapsesForGoodWhenTheWitnessesAreBack`, `replica.TestVouchRefusesADamagedLogAndNotATornOne` and `replica.TestVouchIsUsedUpByAStartThatComesToNothing`.
