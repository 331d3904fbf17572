# An amendment moved a server back, or to an address that cannot work

**Found by** a model that had not written the code, on separate processes.

**How it showed.** A second amendment from a clean machine named the manifest's address. Others took a peer's address, or a port that browsers block. `deploy hosts --replace` made nothing for a host to which a server had moved, and exited with 0.

**Cause.** A new directory did not get the manifest's amendments. Only the form of an address was checked. `deploy hosts` went by frozen addresses.

**Fix.** A directory is written with the amendments. Both `amend` commands hold a new address to the set-up's rules. `deploy hosts` goes by the address in force, and fails if it has nothing for the host.

**Cost.** None that is known.

**Tests.** `setup.TestANewDirectoryKeepsAMovedServerWhereItIsAndTakesNoUnusableAddress`, `inventory.TestAReplacementHasTheServersThatMovedToItsHost`.
