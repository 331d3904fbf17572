# `check` passed what it had not checked

**Found by** a check that followed the manual on real processes, which a model ran on 0.7.0.

**How it showed.** "Ready to open" came with all holders dead, with a parent that had stopped for good or that the town could not reach, with the town's clocks ten minutes from everyone's, with a P-521 certificate, with a dead added door, and for a manifest of 0.6.0 under which nobody can vote.

**Cause.** It asked holders and doors nothing, and of a parent only whether it answered the checking machine. It ignored alarms, knew one bad kind of key, and took a missing key status for a good one.

**Fix.** Every server that an office needs is asked and judged alike: ready, led and on time. A status says whether a replica reaches its parent and its holders. Keys of certificates are allowed by list. The monitor watches added doors too, and calls an office down whose manifest takes no voters.

**Test.** `preflight.TestEachFaultIsReportedUnderItsTopic`, `TestAManifestThatTakesNoVotersIsNotReady`, `TestACertificateThatBrowsersRefuseIsAProblem`, `monitor.TestAManifestThatTakesNoVotersHasStoppedTheVote`, `TestADeadAddedDoorIsAWarning`.
