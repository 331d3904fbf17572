# A door that was cut off gave tickets that no seal showed

**Found by** a model that had not written the code, on real processes. It was the known issue *cut-off-door-hides-its-voters*.

**How it showed.** The leader of a town was cut from all other servers 4 s before last call, and its way to the voters stayed open. Twenty voters took a ticket and left. The other two replicas closed, listed none of them, and gave the seal no mark. A door that lost its disk just after a ticket did the same.

**Cause.** A door gave the ticket once the join was in its own guestbook, and a close reads only the guestbooks of a majority.

**Fix.** A door sends each join to all guestbooks at once, and gives the ticket when a majority has synced it. [The decision](../tickets.md) has the options. Replicas and added doors now share that code, which replaces the leader's forwarding, the added door's delayed rounds, and the extra sharing just before a close.

**What it does not do.** A door that is cut off still answers, with an empty ticket. A voter who gives up at such a door is in no count unless that door is back before the close, like one who gives up at a dead door. She has been promised nothing.

**The same mistake.** Two other ways to lose a join had been mended in part: an added door that had lost only the leader kept its joins, and a replica that restarted dropped the join of a spare letter. One more was left. A follower that had a leader, and had yet to apply the order for a spare letter, dropped that letter's join at once. It now keeps any join for 4 s with a leader before it believes its log against the voter.

**Tests.** `simulation.TestATicketOutlastsWhateverBefallsItsDoor`, `guestbook.TestAJoinIsKeptOnceAMajorityOfTheBooksHasIt` and `guestbook.TestABookKeepsTheJoinOfAVoterWhomItsLogHasYetToEntitle`.

**What failed on the way.** An acknowledgement first named a join by its salted hash, which two joins of a test shared. It now uses the signature. With this fix alone `TestTicketsAreGivenWithoutALeader` lost its votes, since a lone door no longer dates a wallet. It passes because the office now [remembers who was punctual](punctual-was-decided-by-the-last-ticket.md).

**Cost.** A voter in a town costs 7.0 messages between servers in place of at most 5.1, and 3.34 syncs in place of at most 3.3. Her first frame waits for a round trip within the office, and for 50 ms at most.
