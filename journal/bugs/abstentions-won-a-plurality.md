# Abstentions won a plurality

**Found by** a model that had not written the code, on real processes.

**How it showed.** A plan had the options North, South, Tunnel and abstain, and no line `blank`. The result was "Chosen: abstain".

**Cause.** Under a majority, `freeze` asks which options are blank. Under a plurality it guessed, from the English words "blank" and "invalid".

**Fix.** A plurality must have the line `blank`, if only as `[]`. A longer list of words would have been one more guess.

**Cost.** A plan that followed the guide of 0.11.0 needs that line.

**Test.** `setup.TestSeveralOptionsNeedAStatedRule`.
