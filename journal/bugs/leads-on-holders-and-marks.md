# Older leads on holders, amendments and marks

These were listed by models that had not written the code. They were judged by reading.

| Lead | What came of it |
| --- | --- |
| A server that has yet to log an amendment calls an honest peer's signature false | The warning now names both causes. The signature was always asked for again. It has no test |
| With half its keepers gone, an office's amendment takes effect and is not confirmed | Left. Links must refuse a leaked key at once, and a confirmation needs an entry, which such an office cannot save. The command says so |
| With a town and two of its holders silent, totals wait seven days | Left, since no fix is safe. In one run the three are dead. In another they are cut off together, and the town serves an extension that those two have logged. The parent gets the same bytes in both, and a failure in the second loses saved ballots. With one holder's word enough, a lying town could have two counts opened |
| The relays' line turns slow as many runs start, and they are repeated singly | Open, and not tried |
| A voter who was refused as `closed` and left is punctual under a later extension, and is in no count | No bug. The refusal was true, and the extension is public |
| Three storms' results and their checker disagreed on `could_change` | Each had a `cut-short`, of which that checker does not know. [Its weight](marks-weigh-wrongly.md) was wrong too. With the new rule in the checker, those three seeds agree, though none had a `cut-short` this time. In 523, four visits took over 60 s where 40 are allowed. That was not traced |
