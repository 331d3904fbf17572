# A changed stamp passed both recounts, and later accused an honest office

**Found by** a model that had not written the code, on a real archive.

**Cause.** A parent's seal covers the text of a declaration, and not its stamp. The recounts read the stamp only once a signer had been replaced, and then blamed the office for the damage.

**Fix.** Both check each declaration's stamp as they read the slots. A download therefore asks another replica, and mends a damaged file. That costs two signature checks for each failed office.

**Test.** "a declaration's stamp is changed or missing" in `verifier/test/altered.test.js`, which runs both programs.
