# `--without-orders` was believed of an office that ran

**Found by** a model that had not written the code. It was filed as *correction-misses-a-cancellation*.

**How it showed.** The organiser and a town both gave the option, while the town's replicas ran on other hosts. A dead resident got a good letter.

**Cause.** Only the machine of `init` was searched for the old log.

**Fix.** `freeze` asks each such office at its addresses in the old manifest, and refuses if it answers.

**What remains.** Replicas that are switched off elsewhere give the same silence as burnt ones. Their keepers have the log only encrypted, and could show just that it ran, which a burnt office did too. Refusing on that would let one lost town block the whole federation's correction.

**Cost.** With that option, `freeze` uses the network, and can take 5 s for each group of silent offices.

**Test.** The first refusal in `TestAFalseWithoutOrdersGivesTheDeadNoLetter`, which fails without the fix. Its mark covers only the rest.
