# A passphrase from a Windows file locked an official out of her key

**Found by** a model that had not written the code, on real processes.

**Cause.** The bytes of a file in Windows-1252 were taken as they were, so the same words from a keyboard did not open the key.

**Fix.** A new passphrase must be UTF-8, and a byte-order mark is dropped. A key that was locked with other bytes still opens with its file. Our first fix dropped the mark as the line was read, and a check by another model showed that this shut a key which 0.11.0 had locked with it.

**Test.** `setup.TestAPassphraseFromAWindowsFileCanBeTypedAgain`.
