# A replaced official's key could still amend a server

**Found by** the model that wrote amendments. It was filed as the trust assumption *replaced-official-has-help*.

**How it showed.** A replaced key, a second official's and a server's key from the manifest took that server over, at any later time.

**Cause.** A server could not tell such an amendment from one that was signed in time and came late. Only the command asked who was replaced.

**Fix.** The log of the officials' office knows which came first. At each replacement its majority signs a [cutoff](../../docs/manifest.md#cutoffs), with the new board and the amendments that the old key had signed by then. Any other is void. A cutoff travels in the list of amendments, so it reaches servers, files and readers by no new way, and the order in which things arrive does not matter.

**Tests.** `TestAReplacedOfficialAmendsNoServer` fails if no cutoff is signed. `TestOnlyTimelyAmendmentsAreInForceInWhateverOrderAllComes` shuffles the arrivals, and `TestAReplacedKeyNeverComesBack` tries the theft on real processes.

**What lost, on paper.** To rank amendments by the board that they carry passes the old test, but the thieves can sign a longer rival board. A check at each server's door lets servers disagree for good. A cutoff that alone decides what is kept lets two old keys of replicas forge one, and so void their own replacement. Hence any one cutoff can keep an amendment.

**Cost.** Each replacement of an official now costs every office a log entry. An amendment that crosses with the replacement of its signer is void, and its server goes back to the earlier key until it is amended again. A program of 0.9.0 cannot read a list with a cutoff. The page's clients grew by 3 and 10 kB.
