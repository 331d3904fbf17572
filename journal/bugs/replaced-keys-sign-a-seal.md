# Two replaced keys could still sign a seal

**Found by** the model that wrote amendments. It was filed as the trust assumption *two-old-keys*.

**How it showed.** A seal that only replaced keys had signed passed the audit, with a note.

**Cause.** A stored signature must count for ever, and nothing showed when one was made.

**Fix.** Once most of an office's replicas have new keys, those sign a [cutoff](../../docs/manifest.md#cutoffs) with the hashes of the office's seals so far. Any other seal needs a key in force, at the parent, at every reader and in both recounts. An archive without a cutoff audits as before.

**Tests.** `TestOnlyTheTrueSealCountsOnceAllKeysAreReplaced` fails if no cutoff is signed. `TestASealThatOnlyReplacedKeysHaveSignedFailsTheAudit` and the second verifier's test check the rule.

**What lost, on paper.** The amendment's date is that of its request, so a true seal could turn false. To refuse every seal that no cutoff keeps fails archives of 0.9.0.

**Cost.** One more entry at every office for each such amendment. A lying majority can now disown a seal that its parent has counted, which fails the audit at the parent too.

**Still open.** The same keys can sign a receipt, a paper total or a set of keys. A cutoff would have to list every receipt of the vote so far, at every office's cost, or each stored receipt would need a new proof from its office. Neither was built. One replaced key with a lying replica is a majority in any stored document.
