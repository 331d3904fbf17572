# A refusal printed an official's key

**Found by** a model that had not written the code, on real processes.

**How it showed.** `cancel --file clerk.key`, typed for `--key`, printed the whole key. `extend` and `withdraw` printed residents' codes from `letters.csv`, and `roll check` printed a key as a list's first line.

**Cause.** Both messages quoted a file to show how it differed, without asking what it was.

**Fix.** A file of signatures is quoted only if it begins as a public document does. Of a table's first line, every word that has a digit or over 24 characters is left out.

**Cost.** A heading with a digit is not shown in that message.

**Tests.** `setup.TestAFileOfSecretsInPlaceOfSignaturesIsNotShown` and `residents.TestAFileWithoutAHeaderIsQuotedWithoutItsSecrets`.
