# False records and receipts passed a check

**Found by** a model that had not written the code, on real processes of 0.9.0.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `audit --office` passed a town although the total counts another seal of its province | Only audited offices were held against their parents | Each seal on the way up is | `audit.TestTheAuditOfATownFollowsItsSealUpToTheTotal` |
| Altered files of a failed town passed `audit`, and failed the second verifier | The audit gave up at the first missing file, which was then excused | In an archive it goes on past a missing checkpoint, seal or roll | `audit.TestAMissingFileHidesNoFaultInAnother` |
| A repeated board passed the second verifier only | It did not check the list's order | It does | `amendments.test.js` |
| An archive without `amendments` hid that replaced keys had signed a seal | The auditor's own file was read and dropped | Every reader of an archive goes by both | `TestAnArchiveIsReadWithTheAuditorsOwnAmendments` |
| `verify` blamed an office for a damaged secret, and passed a false choice | No signature covers the secret, and the error of its check was dropped | Such a receipt is invalid, in the command and on the page. It is checked after the last request, so no pause depends on it | `voter.TestAReceiptWithAFalseSecretNeitherPassesNorAccuses` |
| `audit --office` passed a town that has no question | It checked nothing | It is refused | `TestAnAuditOfNothingIsRefused` |

**Cost.** None that is known.
