# An interrupted `cancel` left residents with no ballot

**Found by** a check that followed the manual on real processes, which a model ran on 0.7.0.

**How it showed.** One Ctrl-C in a list of 300 cost 16 residents both their code and their paper ballot: no run would ever say "hand out".

**Cause.** The office confirms an order only to the sender whose copy took effect. The sender was drawn afresh and kept nowhere.

**Fix.** A desk keeps a record, from whose secret, machine and path the sender is derived, so a copy of the folder is another desk. Each order is noted before it is sent, and before and after the clerk is told. A second run asks the office with the same sender. An interrupt lets orders in flight finish. Output that cannot be written is an error, and so is a paper order with one signature. It costs two synced writes for each resident.

**Test.** `referendum.TestAClerkWhoRunsCancelAgainLearnsWhatTheFirstRunDid`, `clerk.FuzzOpenSent`.

Printing and noting cannot be one step. Noting first can leave a resident with nothing, and printing first can hand out two ballots. So there is a state between them, in which the command says that only the desk can know. It is at most one resident.
