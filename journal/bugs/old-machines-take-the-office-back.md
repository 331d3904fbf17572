# Old machines took a rebuilt office back

**Found by** a model that had not written the code, on real processes.

**How it showed.** After a rolling restart of its followers, an idle town was rebuilt elsewhere. The old machines fetched the log, and led again.

**Cause.** A replica that had applied nothing since its start took itself for the replacement.

**Fix.** It does so only if it also started by a reading, as a new majority does.

**Cost.** None that is known.

**Tests.** `replica.TestReplacedMachinesStayStoppedAfterARollingRestart`. `TestReplacementOfRunningMachines` tries replacements at random.
