# A `roll.served` from a backup allowed a correction that undid cancellations

**Found by** a model that reviewed the [rule for corrections](correction-undoes-orders.md). It was a known issue without a test, and a model then showed it on real processes.

**How it showed.** A clerk cancelled a letter for a paper ballot before the opening. The roll's folder was put back from the day before, the manifest was corrected, and the resident voted online too.

**Cause.** The one record that decides was known by its machine and path, which a backup has too once it is put back.

**Fix.** It is now also known by the time at which its file was made. Each change writes a new file, which names its own time. No program can set that time on Linux, so whatever is put back is a copy, and a copy decides nothing. The format is the same.

The cost is that a folder which was put back serves no correction, and no first cancellation before the opening, even if nothing had been cancelled. The same holds on a file system that gives a renamed file another time of birth, as some network shares do.

**Test.** `setup.TestARecordThatIsPutBackAllowsNoCorrection`.

**What we dropped.** The poll book's `.sent` lies in the same folder, and comes back with it. The old replicas may be stopped, as the manual asks. A file's time of change cannot be set either, but `chmod` moves it, and would have cost a town its roll. A second file that a cancellation removes needed an order of two writes, and did not notice a forgotten correction.

**Since then** this fix and its tests have given way to [one rule](corrections-past-the-record.md): a roll serves one manifest.
