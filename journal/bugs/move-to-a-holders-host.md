# A replica could move to the host of its town's holder

**Found by** the model that wrote the inventory, which filed it as a limit.

**How it showed.** An amendment put a town's replica on one host with its holder or relay, without a word. Whoever runs that host can read ballots.

**Cause.** A new address was only checked to be free.

**Fix.** `amend request` and `amend sign` refuse such a move, in either direction, unless the manifest already has the two offices on one host.

**Test.** `TestNoMovePutsATownOnOneHostWithItsHolder` fails without the check.

**Cost.** That host cannot serve even in an emergency.

Another host of the same operator passed this check, until [the manifest named operators](only-a-note-kept-secrets-apart.md).
