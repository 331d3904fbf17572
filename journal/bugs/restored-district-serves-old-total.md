# A restored district briefly served a superseded certificate

**Found by** a model that had not written the code, on real processes.

**How it showed.** For one round trip after it had caught up, `results` gave the certificate of its backup as binding.

**Cause.** It had signed the old book's total while it served only its seals, and served that until the new one was signed.

**Fix.** After such a recovery it serves no total that is smaller than the book which it recovered.

**Cost.** A restored district serves no paper total until it has signed anew.

**Tests.** `simulation.TestRestoredDistrictServesNoOldTotalAsItCatchesUp`.
