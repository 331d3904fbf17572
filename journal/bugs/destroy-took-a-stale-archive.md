# `secrets destroy` took an archive from before the last certificate

**Found by** a model that had not written the code, on real processes of 0.9.0.

**How it showed.** A second certificate had turned the outcome. The command took the earlier archive and destroyed the district's secrets, so the only record left certified the opposite.

**Cause.** It read only the archive, which cannot show that it is old.

**Fix.** It reads each replica's directory that it is given: the saved effects, and any entries behind them. It refuses if one has a return, a certificate or a notice that the archive lacks. It also asks the districts that still run for their books.

**Test.** `vault.TestSecretsStayWhileTheArchiveLacksWhatTheOfficesHave`.

**Cost.** The command reads each replica's log once, and waits up to 5 s for a silent district.

**Not done.** It does not read the copies that a replica keeps for other offices. So a keeper's secrets can go on an old archive while the district is stopped.

## Two holes in that fix

Models that had not written it showed both on real processes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Without `data/effects`, a certificate in the log was overlooked | Certificates had got a new kind of entry, and the reader had its own list of kinds | It opens entries by the registry's own code | `vault.TestSecretsStayWhileTheArchiveLacksWhatTheOfficesHave` |
| The keepers destroyed their secrets while the district was stopped. It was never ready again, so its last certificate could not be archived | A town's log has no certificate, and `archive` took only a book that was known to be the latest | An archive whose last return awaits a certificate destroys nothing. And `archive` lengthens a book that it has by any longer signed one, while it still exits with 3 | The same, and `audit.TestAnArchiveTakesTheLongerBookOfADistrictWithoutKeepers` |
