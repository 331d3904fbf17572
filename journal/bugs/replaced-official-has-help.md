# A town that nobody can reach takes a replaced official's order

This is what [is left](town-takes-a-replaced-officials-order.md) of *replaced-official-has-help*, and it is still open. A model built two fixes and ran them in the simulator.

| Attempt | The old key's order | What it cost |
| --- | --- | --- |
| [The parent confirms a replacement](replacement-waits-for-the-towns.patch) only once each town that goes by its officials has logged it, or all the town's other keepers have | It is carried out as before | With one town and one of its keepers down, no replacement is confirmed |
| [The town waits for its parent](town-waits-for-its-parent.patch) before it takes any document of the parent's officials but an extension | It is refused, and the marked test passes. An extension by the old key would still be taken | While the parent is down, no lost letter is replaced. Two tests of returns fail, among them `TestReturnsPassByAnOfficeThatTookThemAndDied` |

Each patch has a test of its cost that passes without it.

**Why the first lost.** It changes only what the officials are told, and they are told that already: `replace-official` hands the board to every town and keeper itself, and fails unless all confirm it. To hold back the parent's confirmation holds back that step too, and the successor's appointment.

**Why the second lost.** A town without officials of its own could do nothing at its desk that takes their signatures for as long as its parent is down. If the parent has failed for good, its paper ballots would never count. That takes one ordinary fault, whereas the bug takes a stolen key, a second official and a fault.

**No rule has both.** Take two votes in which the parent has died. In one it has just logged a replacement, and no message about that has left it. In the other nobody was replaced, and the two officials are honest. The town and its keepers have got the same bytes in both, so they carry out the order in both or in neither. A replacement that took effect only once the keepers knew would rule out the first vote, but only by leaving the old key good in it. An honest town that names its own officials does not have the bug, since it logs their replacement itself.
