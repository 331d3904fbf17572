# A flood shut voters out by claiming to be an official

**Found by** a model that had not written the code.

**How it showed.** One address sent a town 2,400 handshakes a second that offered `referendum-official`. None of forty voters had a receipt after 40 s.

**Cause.** A connection with that name, or a peer's, passed the lobby at once and was never counted against its address.

**Fix.** A town counts each such claim against its address as it comes, and takes it back when a replica's key proves it. Beyond 1,024, halved every 10 s, the address's claims are treated as a stranger's connections. The count is apart from that of voters, who lose nothing by an official at their address. A claim whose client has already hung up is closed and not counted, since a replica that was paused finds many.

**Not taken.** To count only failed handshakes would pass a flood that goes on to make a request. To believe no claim before it is proved would hold officials in the lobby, since they show no key in a handshake. The voters' limit of 32 is one that honest officials reach.

**Cost.** Officials and peers who share an address with such a flood, as they do behind a proxy that hides addresses, make new connections only while the lobby is short. The large overload scenarios were not run with this change.

**Not covered.** An address still gets about 50 handshakes a second ahead of voters, and requests on a connection that was believed pass the turnstile. Offices above the towns have no rule for strangers.

**Test.** `TestAFloodGainsNothingByClaimingToBeAnOfficialOrAPeer`.
