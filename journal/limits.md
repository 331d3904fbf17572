# What is not mended, and why

[guarantees.md](../docs/guarantees.md#limits) lists the limits. This page has the argument for each, or says that there is none and the bug is merely open.
A name in italics had a test that was expected to fail. Those that [known-issues.md](../docs/known-issues.md) and the guarantees no longer list have since been ended or renamed, and [the changelog](../CHANGELOG.md) names most of them. Models wrote these arguments, and nobody outside has checked them.

## Open, though a mend may exist

**A run that is called void, and counted.** The receipt needs the ballot, so the wallet must keep every ballot that it was told is void. It once kept only eight, and [now keeps them all](lodging-client.md#false-voids).

**A line that turns slow.** Runs that are already on it share it, and may all be void. A burst now [begins with two](bugs/burst-on-a-line-that-has-turned-slow.md). In a steady rush only a limit on every fast line would prevent it, and a city needs hundreds of runs at once.

**Two devices with a question each** (*two-devices-different-questions*, since ended by [lodging](pool.md)). A credential has one seat in a run. To serve both, the final batch would have to run once for each question. Each further run risks a dropout that voids it for everyone, and one voter could ask for 32, so it was not built. No client can mend it alone: neither device has the other's choice, and a ballot without one would be final.

**What the random close still finds** (*rare-closes-strand*). The known causes need the voters' network to fail near last call.
Punctual voters who are cut from a batch that needs its latecomers are stranded, since that batch cannot be run again after the closing time. To keep the latecomers for it would let voters in whom the closing time has refused.
An outage that begins just as a batch is sent its receipts goes unseen, since a door does not watch a connection that it has closed. That could be mended.
And no word holds past the closing time unless those who give it outnumber the line, or a few liars could let every latecomer in.

**The last joins before a failover** (*failover-forgets-last-joins*). A join that waits in line is now proposed for the log within 1.5 s. No wait can be short enough: a door has a join before the log can, and an office that dies just then is to that voter one that was down. If she never asks again, nothing is left to count her by.
The leader could keep back its "waiting for other voters" until the log has her. She would be in no count all the same, and a slow log would make her take the join for lost and dial again. That was not built.

**Three voters who stop their packets** (*three-voters-feign-a-blackout*) show a quiet office just what a network shows that stays down. The office waits until its hard stop, and its seal [says that its wait was cut short](owning-up.md). To stop waiting would cost votes in a true outage, where waiting costs only time. A higher number would only take more accomplices, and miss more true outages.

**Voters whose goodbyes are lost** (*lost-goodbyes-pass-for-a-blackout*) look like voters whose receipts are lost. If nobody comes after them, nothing shows that the network is back. [late-seals.md](late-seals.md#the-hard-stop) has the options.

**Whom repeated outages have kept out** (*seal-misjudges-an-outage*) is not in anything that the office gets. A client may pause for longer than each gap between them. [owning-up.md](owning-up.md) has the options.

**A link that wastes work at the first loss** was *window-overfills-a-lossy-link*, which [the brake](brake.md) ended.

**An entry that goes to a slow keeper** (*slow-keeper-delays-an-entry*). To ask every keeper at once takes nine messages and syncs for each entry, in place of three.

**A line that gives up in a restart** (*leavers-pass-for-an-outage*) [cannot be told from one that is kept out](bugs/leavers-pass-for-an-outage.md).

**What 6,500 more seeds left** were batches that left one to five voters behind, whom the seal listed: 801446 and 801691 after the voters' network failed, and 710132 and 801985 around an extension. Only 710132 was read. Its voter dropped out of a run that emptied the line long before last call, and nobody else came: *last-few-stranded*.

## One liar among three replicas

An office has three replicas and goes on with any two, and a waiting voter talks to one of them. Each paragraph says what that rules out, and what is only not built.

**A short fork** (*short-fork*). Take a leader L and followers A and B. With B down, L and A must give receipts. With A down from some moment, L and B must close and seal the log that they have.
A lying L plays the first to A and the second to B, while messages between A and B are late. Each follower then gets just what it gets in an honest case in which it must sign, so it signs.
The witnesses do not help, since a note has a position and no content, and L gives both logs the same positions. Holders could ask all three replicas, but must go on without A, who may be dead.
So it takes a fourth party that knows the log's content: a fourth replica with quorums of three, or witnesses that sign a hash of the log for the followers. Both are another replication protocol.
The fork is [proved](bugs/proof-of-a-fork.md), and the audit fails. A voter who is told "not saved" from one of the two logs has the same cause.
Release 0.9.0 [ended it](forks.md) with keepers that sign a hash.

**A peer's well-formed lie** (*peer-can-stop-a-replica*). A follower can claim a log as long as any, be elected, and do the same. The replica that elects it cannot tell that from an election after a crash, in which it must go on.
No signature helps, since the liar signs both of its accounts. That part was thought impossible to mend, until [mandates](forks.md) did. Two other lies are not, and are merely open: a peer can depose each leader by naming a higher term, and silence a replica until its restart by inventing a twin.
Signed tenures would stop the second, which is the one that the test shows. The first would still stop the office, unless terms rose only on a majority's signed word, which Raft lacks. The messages that we know to crash a replica are refused (`TestLeaderCannotStopAFollowerWithAFalseMessage`).
Release 0.10.0 [signs tenures and rations terms](bugs/peer-stops-its-office.md).

**A leader that hides unserved voters** (*leader-hides-unserved*, [ended](guestbook.md)). A waiting voter's request is at one machine. If that one drops it and goes on saying "queued", every other machine
gets the same messages as if the voter had never come. So no rule of theirs can count it. Followers could add their own doors' voters to a close, but a small office's voters all try one door first, and that may be the liar's.
A follower now signs the leader's word that a voter is in line, but sees only a mark, and so cannot hold the leader to it. Followers that kept the requests which they confirm could, for voters who have waited that long. That is possible, and was not built. A voter whom a leader refuses does hold a signed refusal, which contradicts the sealed log.

**A leader that skips the holders** (*leader-skips-the-holders*, ended). The holders' answers about an extension were unsigned, so the followers took the leader's word that it had them. They are now signed, and the entry carries them as its *clearance*.
The other way was for each follower to ask the holders before it stores the entry. That makes a replay depend on who can be reached, and stalls the log for a follower that is cut off.
A failure that is recorded seven days late needs no clearance, and no entry can prove the time, so followers go by their clocks as they do for a close. A clearance would hide an early close from that check, so it is valid only around an extension or a failure.

**A door that delays its voters** (*door-delays-its-voters*). A voter [leaves a door](bugs/door-keeps-voters-waiting.md) that cannot show that the leader has it. That takes 20 s, since an honest door under load may hold a join for 7 s, and a confirmation may be lost or wait behind an invitation.
By then the office may have closed. A door can also pass a join on and drop its invitation; the voter is then listed. Only a voter who stays connected to two doors would be safe, which doubles every office's connections and shows each voter to a second possible liar. It was not built.

**A door that feigns a blackout** (*door-feigns-blackout*). All of a small office's voters may be at one door. If their network fails, that door alone can say so, and a liar sends the same notes. Checking the joins' signatures would not help, since it can cut real voters off.
To believe it costs time, up to the hard stop. Not to believe it costs a town its vote, so we believe it.
False times or a false blackout at a door, and its power over places in the line, have the same root: what it tells a waiting voter is one machine's word.

**A leader that withholds service** (*leader-withholds-service*). To its followers, a leader that serves none of its own door's voters looks like that of an empty town. One that voids the runs of theirs looks like one whose relays are dead, since only it talks to them.
Followers could change leaders whenever voters wait long, or in turn. That would serve some of their own doors' voters, and empty the line of every honest office that is overloaded. It is no mend, since the liar keeps its door and the voters at it, as above.
It [cannot close early](bugs/early-close.md), so the vote is still open when officials switch it off.

## Ruled out by the design

**An office that never comes back.** A parent gets commitments and never ballots, so only the office has them. The total must either wait for good or leave them out, and officials may choose the second.
The same holds for a majority of disks that are destroyed. If that is the top office, nobody stands above it to record the failure (*restored-top-office*). It could ask its children for their seals again, but not for the declarations that it has lost, so it might sign a second total. A seal that comes after the declaration stays out, since a total never changes. Paper ballots never enter the system, so a seal can only count their voters.

**Every record of a roll is lost.** [Any one of them](bugs/corrections-past-the-record.md) refuses a second manifest. Without them all, the offices have the very bytes of a federation that never froze the first.

**An office that cannot answer for a correction** (*correction-misses-a-cancellation*). Only its log has its cancellations, so a [correction](corrections.md) goes ahead without them on the word of both the organiser and the office.
`init` looks at the old replicas before it believes that. If they ran on other machines and are off, it sees just what it sees of replicas that never ran. To take no such word at all would leave no way to correct a manifest under which no office can start, as with a wrong address.

**A sealed office that restarts alone** (*lone-office-serves-no-returns*). Its disks after one return have the very bytes of a backup that was restored after a second. `TestADistrictThatRestartsAloneServesItsReturns` wants the first served as the latest, and `TestARestoredDistrictServesNoSupersededReturn` wants the second not to be, so no program passes both. It [shows what it has](paper-returns.md#four-of-those-again), and says that there may be more.

**A false `vouch`** (*false-vouch*), **or a new start after a loss.** With its witnesses gone, a restored office and one that only lost power have the same bytes. `vouch` is the official's word on which it is, and without it the second would stall for good.
A holder that is vouched for on old disks has forgotten its closings in the same way. An office that is set up anew cannot know who had voted.
[Keepers](keepers.md) have since ended *false-vouch* and *restored-top-office*.

**Witnesses that lose the note too** (*witness-office-restored-too*). With four offices or more this is [mended](bugs/witness-office-restored-too.md). With fewer, an office that lacks a replica may have one witness office left.
If that is restored while a replica is away and another is on an old disk, the machines that answer look just as they do after a power cut that leaves one down. To wait in the first case is to stall in the second.
With three offices the loss could be confined to times when one of them is gone, at the price of a stall if a leader dies just then. Release 0.9.0 [chose the stall](forks.md), which ended it.

**Witnesses that change places** (*returned-witness-is-not-counted*). If an office may restart on the word of replicas 1 and 2 of a witness office, a note that only 0 and 2 hold can be missed, since 2 may be on an old disk.
So either the restart waits while 0 is dead, or the note waits when 0 comes back as 1 fails. We chose the second, which takes two faults at once in [each witness office](bugs/returned-witness.md).

**Witness offices that change places** (*returned-witness-office-is-not-counted*). The same choice, for whole offices: either a restart waits for an office that has long been gone, or a note waits when that office comes back after another has gone. [Both ways out were tried](bugs/returned-witness-office.md). A model that had not written either argument has [checked both](spare-keepers.md#the-arguments-for-limits).

**Waiting for witnesses** (*restart-waits-for-witness-office*) **and holders.** An office that wrote or restarted without witnesses could be restored unnoticed, and one that counted without holders could read its ballots alone. So it waits, which the promises allow. For the same reason nobody can count if every holder's secrets are lost.

**Too few voters** (*last-few-stranded*, *reserve-deserts*, since ended by [lodging](pool.md)). A ballot is hidden only among those of its run, and those who have voted hide nobody again. Fewer than the floor can be served only by giving up their secrecy.
The office holds a [reserve](reserve.md) back for them, but it cannot know who will come, or make those in the reserve stay. With no relay, or at the hard stop, the choice is the same: refuse and count them, or never close.

**Voters whom the office never hears** (*outage-without-a-trace*). If their network fails while nobody on it is connected, the office gets the very input of an empty town. With one or two, or a small share of a long line, it gets that of phones which lose their signal.
Connections that a proxy closes look like programs that were ended. To wait in these cases is to wait until the hard stop after ordinary dropouts, and then to say falsely that voters could not be counted; one voter could bring that about. Three voters and a fifth are a choice between the two errors.
If the overtime is shorter than the way back, the office closes before it can know, and says so.
In the random close of seed 309, the only sign is the word of voters who come after one question has closed, and 3 s before another does. Liars who have seen the first count can send the same bytes, so that word is not taken, and those voters leave notices.

**Lying latecomers after an outage** (*liars-after-outage-over-last-call*). While the office is away, nobody can date a voter. One who began in time and one who says so then send the same bytes, and we serve both rather than neither.
A time signed by another office [does not help](roll-call.md#why-a-time-signed-by-another-office-does-not-help): honest voters whose network failed lack it too, and a liar who plans ahead has it.

**Floods.** A dial shows no credential before its handshake, and many honest voters share an address. An office that cannot tell whom it turned away must wait for them, until the hard stop.
A dial has also crossed the link before the office can drop it (*dials-fill-the-links*), so only a filter upstream would help. [The gate](gate.md) has what was tried. The test is a model of the link around the gate's real rules, and has no proxy.

**A majority of wrong clocks.** An office has no other source of the time than its machines and its witnesses. If witnesses could overrule it, other offices could close its vote.

**A voter who reaches only the leader** gets no final "not saved" once it has answered a run. That word would be the leader's alone, which is the lie that seconding stops. It goes on asking.

**A hung read, and a full disk.** Each stops one replica, as a crash does, and the office goes on, as `server.TestAnOfficeGoesOnWhenItsLeadersReadHangsOrItsDiskIsFull` shows on processes. No promise is broken. The log cannot be compacted, since the audit needs every transcript.

**Two offices that collude** (*two-offices-collude*). Each secret is split in two: the link between an office and its relay, and the key between an office and its holders. Whoever has both halves has the secret, by theft or on a [shared host](bugs/shared-hosts.md).
The fifth promise is about one office.

**A false closing** (*false-closing*), **or a second one.** A holder never sees ballots, so it cannot tell a true sum from a false one. It opens one for each office and question, after the close, and the audit then shows a false one.
A second takes officials of a holder as well, which is two offices.

**Many colluders** (*many-colluders*). A ballot hides only among honest members, and nothing shows that a member is honest. More neighbours would raise the eight, and no number removes it: a floor less one always suffices.

**Letters in one hand** (*letters-in-one-hand*). A relay can check who may vote, and not who holds the letter. It now refuses the [unissued reserve](bugs/reserve-as-company.md). To know of cancellations, votes and secret orders it would have to trust the office's log, which is the office's word.
Two officials who sign such orders leave their signatures with a relay, and already have the power to take any absent resident's vote.

**The printer, and a false roll.** Whoever knows a whole code is that voter to any protocol, and a key does not show whose it is. Only another way to enrol residents would help: codes in two halves, or keys that voters register. Nobody compares two offices' lists, since none leaves its office.

**The length of the line.** Anyone can watch it grow in the status. A delay there would hide nothing from whoever holds one credential, since each waiting voter is told the number, and it says only that somebody came.
Who voted in which batch is in the transcripts, and no promise hides it.

**A unanimous total.** The total must be exact and public, and who has a token must be public for the recount. Together they give the choice.

**A copy of a mixed ballot.** A replica has the ballots of a run that was mixed and then failed, and a colluder can cast one as its own. That spends the colluder's vote on a choice that neither knows, of a voter whom neither knows, so no promise is broken.
A ballot is made before its run exists. To bind it to one would take a second round with every voter.

**A voter who wants to show its choice** (*voter-can-prove-choice*). The device draws the ballot's random number, and whoever knows that reads the choice in the sealed log. We looked at refusing zero, which anyone can read.
The test shows that 1, or a number that the buyer names, does as well. A refusal would also make a wiped replica judge an old log differently from its peers. Only a server that encrypts each ballot anew could stop it, and a voter could then not check its own. Receipts and wallets show the choice for that same check.

**A hacked device, a false page, and a code in a waiting browser** (*code-in-waiting-browser*). The device must know the choice to encrypt it, and must have the code to vote with nobody at it. Whatever lets the page sign and read the stored choices without its voter lets the next user do so too. A ballot whose wallet is lost counts without a receipt, since only that wallet knew which it is.

**Unaudited cryptography, and quantum computers.** No work of ours is an outside audit. The ballots are public for the recount, and safe only as long as discrete logarithms are hard.
