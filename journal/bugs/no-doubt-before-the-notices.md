# A result did not say that its `could_change` was not final

**Found by** a model that had not written the code, on real processes.

**How it showed.** An outage without a trace kept 45 punctual voters out and turned the outcome. `could_change` was false until their notices came.

**Cause.** The office gets the same bytes if nobody wants to vote. So until the day of notices is over, any non-voter may have been kept out.

**Fix.** The results have `beyond_doubt`, in JSON and CSV. It is true only if the voters who can still leave a notice are too few as well. Until then, words that say "could not have changed" add that it is not known whether others were kept out.

**Test.** `TestAnOutcomeIsBeyondDoubtOnlyOnceTheNoticesAreIn`.

**Not done.** `could_change` still goes by the notices so far. As true or null until the last notice, it would be so in nearly every vote for a day, and for ever in an archive, whose lists have no date. The recounts have no such field, for that reason.

**Cost.** One more column.
