# An interrupted `cancel` left residents with no ballot

**Found by** a check that followed the manual on real processes, which a model ran on 0.7.0.

**How it showed.** One Ctrl-C in a list of 300 cost 16 residents both their code and their paper ballot: no run would ever say "hand out".

**Cause.** The office confirms an order only to the sender whose copy took effect. The sender was drawn afresh and kept nowhere.

**Fix.** A desk keeps a record. Each run draws a secret, from which, with the machine and the path, the sender is derived. Each order is noted before it is sent, and before and after the clerk is told. A second run that is refused asks the office about the earlier runs' copies. An interrupt lets orders in flight finish. Output that cannot be written is an error, and so is a paper order with one signature. It costs two synced writes for each resident.

**Test.** `referendum.TestAClerkWhoRunsCancelAgainLearnsWhatTheFirstRunDid`, `clerk.FuzzOpenSent`.

Printing and noting cannot be one step. Noting first can leave a resident with nothing, and printing first can hand out two ballots. So there is a state between them, in which the command says that only the desk can know. It is at most one resident.

A check of the first fix, which a model ran, found two new bugs. One secret for the whole record made two desks from one disk image one sender, and both handed out paper (`clerk.TestAMachinesCloneIsAnotherSender`). And a second run said "hand out" for a question that had closed in between; it now says that it has.
