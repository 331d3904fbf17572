# A door with a bad link kept its voters until the close

**Found by** a model that tested real processes, with an MTU black hole or 2 s of lag between one follower and its peers.

**How it showed.** That door's voters had tickets, and were told to join again every 5 s. They never tried another door. The office closed early on up to 100 of them, some in no count.

**Cause.** A door turned a voter away only if it heard nothing at all from its leader, and a few notes passed after each new connection. The leader took a broken link to mean that the door's voters had gone elsewhere.

**Fix.** Within 3 s of a join the leader has it, or the voter is sent to another door (`door/probe.go`). The door sends a probe behind its joins, and the leader echoes that.
A voter whom a broken link makes join again twice in one term is sent on too, since its joins may pass and its answers not. After a replica's link breaks, the final batch waits those 3 s and a dial.

**Cost.** Up to five small notes a second from each door that has new voters. A follower that dies just before last call puts off the final batch by up to 4.2 s.

**Tests.** `TestADoorWithABadLinkKeepsNoVoter`, `door.TestADoorKeepsNoJoinThatItsLeaderMayLack`.
