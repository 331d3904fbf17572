# A replica could move to the host of its town's holder

**Found by** the model that wrote the inventory, which filed it as a limit.

**How it showed.** An amendment put a town's replica on one host with its holder or relay, without a word. Whoever runs that host can read ballots.

**Cause.** A new address was only checked to be free.

**Fix.** `amend request` and `amend sign` refuse such a move, in either direction, unless the manifest already has the two offices on one host.

**Test.** `TestNoMovePutsATownOnOneHostWithItsHolder` fails without the check.

**Cost.** That host cannot serve even in an emergency.

**Still open.** Another host of the same operator passes. No program can find out who runs a new host. A manifest could record the operators, and the request could name one, which would catch mistakes but no lie. That needs a new manifest version, and was not built.
