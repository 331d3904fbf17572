# In a federation of two towns, one's failure took the other's vote

**Found by** a model that tested 0.7.0 as separate processes.

**How it showed.** With SOUTH down, all 40 voters of NORTH were refused, though NORTH and the parent were whole.

**Cause.** Only a lone town got relays in the offices above it. With two, all of each one's relays were in the other.

**Fix.** The offices above are candidates wherever there are not two other towns. A manifest that is frozen already keeps its relays.

**Cost.** Such a parent mixes a third of the runs, and so is one more office that could collude with a town.

**Test.** `TestAnOfficeKeepsARelayWhenAnyOneOfficeIsDown`.
