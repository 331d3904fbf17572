# `init` recorded nothing beside read-only keys

**Found by** a model that read [the rule that a roll serves one manifest](corrections-past-the-record.md). Nobody has shown it on real processes.

**Cause.** `init` passed over a folder of keys that it could not write. An office above then had no record, and a town only that of its own roll, although the rule counts on every office to know all rolls.

**Fix.** The record then goes beside the manifest, and `init` always reads both places. If it can write neither, it fails. To fail at once would have stopped every office that keeps its keys on a read-only medium.

**Test.** `setup.TestAnOfficeWithReadOnlyKeysRecordsBesideTheManifest`, which feigns the refused write.
