# A key that 0.11.0 locked from a file with a byte-order mark no longer opens

Rank 3, no fault, new in a51a508c (0.11.0 opens the key).

**Promise.** journal/bugs/passphrase-from-a-windows-file.md: "A key that was locked with other bytes still opens with its file."

**Cause.** 0.11.0 took the mark as part of the passphrase. `readOneLine` now drops it on opening too, and `unlockKey` does not try again with it. The words do not open the key from a keyboard either.

**Steps.** Save a passphrase as "UTF-8 with BOM". With 0.11.0: `cat words.txt words.txt | referendum keygen chair --passphrase`. With the new program any command with `<words.txt` says "the passphrase is wrong".

**Mend.** After a wrong passphrase, try once more with U+FEFF in front.
