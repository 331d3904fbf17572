# Six faults in the new guards of corrections and desks

**Found by** a model that had not written the code, on separate processes. All were in [this](without-orders-was-believed.md) [release's](corrections-that-nothing-insisted-on.md) [fixes](mover-as-newcomer-and-reused-tray.md).

| How it showed | Cause and fix | Test, which fails without the fix |
| --- | --- | --- |
| A withdrawn vote was put again after its close, without its cancellations | `freeze` heard only of open questions. It now hears of closed ones too | `correction.TestAWithdrawnVoteNeedsACorrectionAfterItsCloseToo` |
| A vote that was frozen for the autumn barred a correction in the spring | Only one end of the two periods was compared | `correction.TestALaterVoteThatIsFrozenAlreadyBarsNoOther` |
| Towns that were started as another's keepers had then run themselves, and could never take the correction | Only keepers could bear a town out. Its own final orders now do so too | `TestKeepersBearOutThatATownNeverRan` |
| A desk that had been killed called its own tray another pile | It noted cards only at the end. It now does so before it sends them, and keeps no note of a tray that another desk began | `TestATraysNameServesNoOtherPile`, `clerk.TestADeskThatTookATrayOverDisownsNoneOfItsCards` |
| A mover whom a correction had left off every roll could not be admitted | The list was taken to prove a letter. It now does only if the manifest has the fingerprint of those very rows | `residents.TestOnlyARollOfTheSameRowsShowsThatAResidentHasALetter` |
| The id 1-112 was taken for 11-12 | Punctuation was dropped. It now parts words | The same |

**Cost.** Each scan waits for a write of its note. `admit --new` checks nothing against a town whose roll was made from other rows.
