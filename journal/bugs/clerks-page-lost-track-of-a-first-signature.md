# The clerk's page lost track of a first signature

**Found by** a model that had not written the code, in Chromium on real servers.

**How it showed.** In a recount the second official typed the earlier figures, and read that the return was filed. Two different entries for "miscounted" were said to agree. A signature's file was dropped after a slip. A computer went on waiting for a return that another had filed. "Do not sign" emptied the form, and another language lost the list of ballots to hand out.

**Cause.** The two entries were compared only when something was to be signed, and only by the signed document, which has no figure for "miscounted". Forms did not carry what they had been given, and nothing compared a waiting signature with the office's book.

**Fix.** Every entry of a return is compared with a first signature, whose file has a line for "miscounted" before the document. Each form carries a brought file. A signature for a number that the office has filed is deleted. "Do not sign" returns to the filled form. An outcome has links to the other languages, of which one can be followed once, so a reload still shows no second list.

**Cost.** While a signature waits, each view of its return asks the office for its book, for at most 3 s.

**What is left.** A file that `return` has written or signed has no line for "miscounted", so that figure is then not compared. Another language still empties a form.

**Test.** `clerkpage.TestAClerksDayInABrowser` and `TestAPaperBallotIsHandedOutOnce`.
