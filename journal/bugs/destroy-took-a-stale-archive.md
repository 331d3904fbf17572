# `secrets destroy` took an archive from before the last certificate

**Found by** a model that had not written the code, on real processes of 0.9.0.

**How it showed.** A second certificate had turned the outcome. The command took the earlier archive and destroyed the district's secrets, so the only record left certified the opposite.

**Cause.** It read only the archive, which cannot show that it is old.

**Fix.** It reads each replica's directory that it is given: the saved effects, and any entries behind them. It refuses if one has a return, a certificate or a notice that the archive lacks. It also asks the districts that still run for their books.

**Test.** `vault.TestSecretsStayWhileTheArchiveLacksWhatTheOfficesHave`.

**Cost.** The command reads each replica's log once, and waits up to 5 s for a silent district.

**Not done.** It does not read the copies that a replica keeps for other offices. So a keeper's secrets can go on an old archive while the district is stopped.
