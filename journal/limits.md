# What is not mended, and why

[guarantees.md](../docs/guarantees.md#limits) lists the limits. This page has the argument for each, or says that there is none and the bug is merely open.
A name in italics has a test that is expected to fail. Models wrote these arguments, and nobody outside has checked them.

## Open, though a mend may exist

**A short fork** (*short-fork*). Two majorities of three share one replica, and if that is the liar, each follower sees a sound log. No rule among three replicas both outlasts one crash and stops one liar; that takes four.
The witnesses could be the fourth, if their notes held a hash of the log and followers waited for their signatures. Today a note has only a position, and the leader alone hears the answers. That is another replication protocol, and was not built.
The fork is [proved](bugs/proof-of-a-fork.md), and the audit fails. A voter who is told "not saved" from one of the two logs has the same cause.

**A leader that withholds service** (*leader-withholds-service*). Only the leader talks to relays and has the line. To its followers, one that drops every run looks like one whose relays are dead or whose voters jam.
Followers could depose any leader under which their voters wait too long. Then whoever can make voters wait, as a flood or a dead relay does, would change the leader again and again, and each change empties the line. We have no rule that tells the two apart.
It [cannot close early](bugs/early-close.md), so the vote is still open when officials switch it off.

**A leader that hides unserved voters** (*leader-hides-unserved*), **and a door that hides them from the leader** (*door-keeps-voters-waiting*). A voter talks to one machine, and a request that this machine drops leaves no trace anywhere else.
A mend has each voter join at two doors, or hold a majority's word that it is in line. Neither was built. A voter whom a leader refuses does hold a signed refusal, which contradicts the sealed log. False times or a false blackout at a door, and its power over places in the line, have the same root: what it tells a waiting voter is one machine's word.

**A peer's well-formed lie** (*peer-can-stop-a-replica*). Raft assumes that peers tell the truth. The messages that we know to stop a replica are refused (`TestLeaderCannotStopAFollowerWithAFalseMessage`), but a peer's account of its own log, term or disk cannot be checked without a signed log, which is the protocol that the short fork lacks.

**A dealer whose majority lies.** It can lock false seeds for the other holders, and later refuse its share. Only another holder can tell, so to rule it out the office must wait for a second holder before it opens.
That would take back the promise that any one holder will do, for a lie by a whole office. `check` asks the other holders, and fails.

**A run that is called void, and counted.** The receipt needs the ballot, so the wallet must keep every ballot that it was told is void. It keeps eight for each question, since a liar can ask for any number. A voter changes doors after six, so only a leader can go further.

**A burst on a slow line** (*burst-on-a-slow-line*). [slow-uplink.md](bugs/slow-uplink.md) says what was tried.

**Voters whom the final batch just misses** (*slow-voter-at-last-call*, *two-devices-different-questions*). The final batch waits only so long for dials that the office has not seen, and a credential has one place in the line. Both voters are counted as not served. Neither is ruled out by the design.

**Found late, and merely open.** One voter who gets through on another network ends a blackout, also for those who are still kept out, and hides it from a new leader (*failover-in-partial-blackout*).
An office that has left out one witness waits if a second of that office fails (*returned-witness-is-not-counted*). A few seeds of the random close still strand voters (*rare-closes-strand*).

**A reader that says less than is known** (*verify-misses-late-province*). `verify` does not ask every office that could know more. No total is wrong by it. It is merely open.

## Ruled out by the design

**An office that never comes back.** A parent gets commitments and never ballots, so only the office has them. The total must either wait for good or leave them out, and the brief lets officials choose the second.
The same holds for a majority of disks that are destroyed. If that is the top office, nobody stands above it to record the failure. A seal that comes after the declaration stays out, since a total never changes. Paper ballots never enter the system, so a seal can only count their voters.

**A false `vouch`, or a new start after a loss.** With its witnesses gone, a restored office and one that only lost power have the same bytes. `vouch` is the official's word on which it is, and without it the second would stall for good.
A holder that is vouched for on old disks has forgotten its closings in the same way. An office that is set up anew cannot know who had voted.

**Witnesses that lose the note too** (*witness-office-restored-too*). Every copy of a fact can be lost by enough faults. With one replica away, one on an old disk and the witnesses restored, the machines that answer look just as they do after a power cut that leaves one down.
To wait in the first case is to stall in the second.

**Waiting for witnesses** (*restart-waits-for-witness-office*) **and holders.** An office that wrote or restarted without witnesses could be restored unnoticed, and one that counted without holders could read its ballots alone. So it waits, which the promises allow. For the same reason nobody can count if every holder's secrets are lost.

**Too few voters** (*last-few-stranded*, *reserve-deserts*). A ballot is hidden only among those of its run, and those who have voted hide nobody again. Fewer than the floor can be served only by giving up their secrecy.
The office holds a [reserve](reserve.md) back for them, but it cannot know who will come, or make those in the reserve stay. With no relay, or at the hard stop, the choice is the same: refuse and count them, or never close.

**Voters whom the office never hears.** If their network fails while hardly anyone is connected, the office sees what it sees in an empty town. If the overtime is shorter than the way back, it closes before it can know, and says so.

**Lying latecomers after an outage** (*liars-after-outage-over-last-call*). While the office is away, nobody can date a voter. One who began in time and one who says so then send the same bytes, and we serve both rather than neither.

**Floods.** A dial shows no credential before its handshake, and many honest voters share an address. An office that cannot tell whom it turned away must wait for them, until the hard stop.

**A majority of wrong clocks.** An office has no other source of the time than its machines and its witnesses. If witnesses could overrule it, other offices could close its vote.

**A voter who reaches only the leader** gets no final "not saved" once it has answered a run. That word would be the leader's alone, which is the lie that seconding stops. It goes on asking.

**A hung read, and a full disk.** Each stops one replica, as a crash does, and the office goes on. The log cannot be compacted, since the audit needs every transcript.

**Two offices that collude** (*two-offices-collude*). Each secret is split in two: the link between an office and its relay, and the key between an office and its holders. Whoever has both halves has the secret, by theft or on a [shared host](bugs/shared-hosts.md).
The fifth promise is about one office.

**A false closing, or a second one.** A holder never sees ballots, so it cannot tell a true sum from a false one. It opens one for each office and question, after the close, and the audit then shows a false one.
A second takes officials of a holder as well, which is two offices.

**Many colluders** (*many-colluders*). A ballot hides only among honest members, and nothing shows that a member is honest. More neighbours would raise the eight, and no number removes it: a floor less one always suffices.

**Letters in one hand** (*letters-in-one-hand*). A relay can check who may vote, and not who holds the letter. It now refuses the [unissued reserve](bugs/reserve-as-company.md). To know of cancellations, votes and secret orders it would have to trust the office's log, which is the office's word.
Two officials who sign such orders leave their signatures with a relay, and already have the power to take any absent resident's vote.

**The printer, and a false roll.** Whoever knows a whole code is that voter to any protocol, and a key does not show whose it is. Only another way to enrol residents would help: codes in two halves, or keys that voters register. Nobody compares two offices' lists, since none leaves its office.

**A unanimous total.** The total must be exact and public, and who has a token must be public for the recount. Together they give the choice.

**A copy of a mixed ballot.** A replica has the ballots of a run that was mixed and then failed, and a colluder can cast one as its own. That spends the colluder's vote on a choice that neither knows, of a voter whom neither knows, so no promise is broken.
A ballot is made before its run exists. To bind it to one would take a second round with every voter.

**A voter who wants to show its choice** (*voter-can-prove-choice*). The device draws the ballot's random number, and whoever knows that reads the choice in the sealed log. We looked at refusing zero, which anyone can read.
The test shows that 1, or a number that the buyer names, does as well. A refusal would also make a wiped replica judge an old log differently from its peers. Only a server that encrypts each ballot anew could stop it, and a voter could then not check its own. Receipts and wallets show the choice for that same check.

**A hacked device, a false page, and a code in a waiting browser.** The device must know the choice to encrypt it, and must have the code to vote with nobody at it. A ballot whose wallet is lost counts without a receipt, since only that wallet knew which it is.

**Unaudited cryptography, and quantum computers.** No work of ours is an outside audit. The ballots are public for the recount, and safe only as long as discrete logarithms are hard.
