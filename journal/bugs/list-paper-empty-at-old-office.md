# `list paper` named nobody at an office of 0.7.0

**Found by** a model that tried to break [the rule that a roll serves one manifest](corrections-past-the-record.md), on real processes. An office that still ran 0.7.0 had handed out a paper ballot. `list paper` said "0 of the 100 residents", with status 0.

**Cause.** The list went by the field `paper` of `voted/`, which is new, and is left out when empty. So an office that could not say looked like one that said no. An order that came between a lookup's two requests was missed in the same way.

**Fix.** An order for paper is carried out for one question at least. If the office shows the order and names no question, `list` asks once more, and then refuses `paper` and `not-voted`. The other lists do not depend on it.
We did not guess the questions: one that has closed but is not sealed may or may not have the order.

We read the other commands of a desk for the same mistake, and found none. `voted` and `cancel` go by the order itself, "no order" takes a majority's word, and a repeated `cancel` that hears no closing time takes the manifest's.

**Test.** `clerk.TestAListIsRefusedIfTheOfficeDoesNotSayWhoIsOnIt`.
