# Three faults after an amendment had become void

**Found by** a model that had not written the code: the last on real processes, and the others by reading. All came with [cutoffs](replaced-official-amends-a-server.md), and were never released. None needs a liar, since an honest amendment is void if it crosses with the replacement of one of its signers.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A town never counted, or its parent never took its seal | The void keys had signed those. The office signed anew only after an amendment, and not after a cutoff | It compares its keys in force after every entry of amendments |
| A true seal failed as "disowned" | The older keys were in force again, and so was their cutoff from before that seal | They sign a second cutoff, and a seal counts if any cutoff of the keys in force keeps it |
| `amend sign` said "a later amendment is in force", with none later | It sent a request that it knew to be void, and guessed why that had no effect | It says that the request is void, and sends it to nobody |

**Tests.** `TestAnOfficeSignsAgainWhatAVoidKeyHasSigned`, `TestKeysThatComeBackDisownNoTrueSeal` and the last step of `TestAReplacedKeyNeverComesBack` failed before the fixes.

**What lost, on paper.** To let no cutoff disown a void key's seal would let a replaced official and a thief make keys that seal anything.

**Cost.** A server takes up to 33 cutoffs of seals for one set of keys, in place of one. The seal is disowned until a majority of its office runs with keys in force again.
