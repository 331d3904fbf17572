# Newcomers' paper ballots were left out

**Found by** a model that had not written the code, on separate processes.

**How it showed.** A town whose first voters came after the freeze could make no return, and the wrong outcome was certified. Newcomers after the online close overturned a stated outcome.

**Cause.** Towns and their bounds went by the frozen electorate and the seal.

**Fix.** A town is any place where a spare can give a vote. While paper polls outlast the seal, the whole reserve is awaited. A certificate goes without a town that had no voter only if its log bears that out, which `certify` and both recounts check. An outcome can be stated later than before.

**Cost.** An outcome can be stated later.

**Test.** `record.TestATownWhoseOnlyVotersAreNewcomersOwesAReturn` and `TestNewcomersAfterTheSealAreAwaited`.
