# Ballots before vectors

Superseded by [one-connection](one-connection.md) and [one-round](one-round.md).

## The problem

The office knows every member's round trip. So whenever a batch's ballots reach it in parts, and the parts follow
the round trips, it can guess whose they are. The relay used to hold envelopes for as long as the slowest member
should need, and two releases went into making that time right: echoes, a pulse, spreads, passing runs on, head
starts, withheld ballots ([unlinkability.md](unlinkability.md)). At `dd8f3e1` a cut between voters and a relay still split up to 76 batches of 300, and
lost packets, a slow relay, overload and a leader that lied about time each split some. The cause was the same
every time. After the run is issued, a relay cannot tell a late member from one who has vanished.

## Options

| option | why, or why not |
| --- | --- |
| Wait for every member | Most batches have a silent dropout, so nearly all would wait out a limit, and a longer cut still splits them |
| Keep some ballots back as cover for stragglers | Dilutes the guess and does not end it, and delays the cover |
| Withhold every ballot that is late | Loses votes to a lost packet |
| **Deposit the envelopes at the relay before the vector** | Chosen. Lateness then decides who is a member, which is public anyway, and never which ballots travel together |
| Send the envelopes by name, wrapped for the relay, and drop the relayed leg | Not built. It would save a connection for each voter, which is most of the servers' cost. But the office would hold every ballot under its voter's name, one key away, and the voter would hear the status and the blame from the very party that they guard against |

[round-trips.md](round-trips.md) had rejected early envelopes on two grounds. Both were real, and both could be met.

- **The voter can no longer check the outcome before its ballot leaves.** The relay checks in its place: it acts on one set of
  members, which must be a crowd. That asks nothing new of it, since a relay that helps the office can link every voter in any case.
- **A member who is named missing has cast a token that the office can read.** A deposit names its place, and the relay destroys those of non-members.

## The parts, and what each replaced

| question | options | chosen, and why |
| --- | --- | --- |
| How the office knows that a member's deposit is in | the relay reports places; the vector waits for the relay's word | The vector waits. A report can be filled by junk or cut short by a lying leader, unless deposits are signed. The wait costs a round trip, but only for a voter who had no early connection |
| Who may fill a place | anyone; a signature; a pass | A random pass, which the voter gives the office with its join. Without it one voter could fill every place and void the run. A lying office can misuse it only to keep a voter out |
| The relay fails after the run is issued | members send their ballots again; the log has a spare | A spare: the shuffled bundle, encrypted for all the office's relays. Sending again brings the whole problem back. The leader asks for it only after the sum has decoded, so a jammed run has none |
| A member misses its reply | it casts again; it claims the reply; all get the bundle's leaves | It claims the reply by its envelope's label. A second cast shows the office a late token. Leaves would be smaller, but refusals would need a new form |
| A member who casts or opens its keys, never both | trust the pledges; tie both to one connection | One connection. A member gives shares and openings only where its deposit was confirmed, and that relay never passes a blame after it has made a spare. With pledges alone, a lying majority could have linked a whole batch where it could link one voter before |

## What we got wrong

The first version is `33faae2`. An independent review of it found these.

- **We let the office see who leaves.** No ballot came late any more, so we kept the named connection open for a quick rerun, and sent
  rebuilt keys as soon as they were whole. But a voter who returns after the relay has forgotten the run makes it send the bundle again. If that voter
  then checks their receipt, the query names a token just after a signal that only a known leaver can have caused. Both defences are back.
- **A false spare was answered with *withheld*.** One lying replica could so make a voter of its choice cast again, alone. The first relay now signs the spare, and a false one is passed over.
- **The leader checked that the relay had not restarted,** which a lying leader need not do. A deposit now says how long ago its invitation came, and the relay refuses one that is older than itself.
- **We fitted the vector's deadline to the dial, with 100 ms of slack.** That is less than one retransmission. A cut of under 0.1 s then left members out, and in a town of 40, which has no second
  batch, it stranded 70 voters in 38 trials of 300. A longer deadline would have been paid by most batches, for their silent dropouts. So a voter whose vector waits for the relay keeps telling the office so,
  and gets up to 2 s more. If it still has no word and no later batch is likely, the run is void and moves to another relay.
- **A cheat on a slow line could run out the final batch's clock,** since its vector was now due after five of its round trips. Slow voters now dial 6 s ahead, and a
  batch that can do without them stops waiting when only a rerun's time is left.

A second review, of `d4a2a2d`, found these. All but the last two are mended in `371de44`, and the first of those [later](#a-relay-that-keeps-one-deposit).

- **A deposit showed the relay in which referenda its voter chose.** If only one member chose in one, the sealed log gave the choice away. Envelopes had always shown
  this, and no analysis had voters who skip a question. Every lane now gets an envelope, blank or not.
- **"Older than the relay" was not old enough.** A relay that lost power could be back before its voters missed it, or could be stalled until it forgot a run. A lying leader
  then began the run again for one member. Signed deposits would end that for good, at a signature for each voter. We took two margins of time, which cost a restarted relay 4 s.
- **The shortest of many random pauses is no longer random.** The pause is drawn once.
- **A lying first relay can keep one deposit and drop the rest.** To cast those again unasked would defeat it except near the close, and would let a relay make any ballot travel alone
  without its voter's knowing. We left it at first.
- **A lying leader can log a false spare.** Followers could check its signature, but the older kinds of entry have no spare and must stay readable. It links nobody, and a leader has other ways to deny a vote.

## A relay that keeps one deposit

Release 0.3.0 let one lying server read a choice, and a test showed it.

| option | why, or why not |
| --- | --- |
| The dropped voters cast again, after a random pause | The relay decides when each of them learns of it. Near the close it tells its victim first |
| The office opens the bundle before it issues the run | It would see the ballots of void runs, and a rerun without one member gives that member away by subtraction |
| A second relay checks the spare against hashes that voters sign | One more round trip for every run, and a second party who knows whose envelope is whose |
| The office holds lone ballots until a crowd has come | Works with casting again, but is state that must outlive a failover |
| **The office refuses a deposit whose bundle lacks a crowd** | Chosen. No state, no message and no signature more |

We expected blanks to need a signature, since a relay can seal as many as it likes. They need only name their token. A token is secret until the
close, and its tag is checked in a microsecond. The crowd is half the floor, so that 15 members who deposit junk cannot stop a batch of 30.

The first version (`7e587e1`) let a refused voter come again and cast alone, so that the lie cost only a visit. An independent review broke it three ways.

| what it found | what changed |
| --- | --- |
| The relay garbles the other deposits and keeps their labels. Only its victim is told to come again, and is then alone in the log | A ballot that is sent again needs a crowd too, of those that are saved. So a relay can now cost a batch its vote, and we prefer that to a choice read. A claim names the whole envelope |
| One replica says *no crowd* twice, and the ballot comes alone. It then refuses that as *unavailable*, and times the retries to within 15 ms of the owner's round trip | No word of the office makes a voter send a ballot again. Every bad reply is followed by the random pause. The timing had been open for choices of a later visit since the first release |
| After the bundle, the relay sends each envelope alone. A saved ballot got its receipt and a blank was refused, which showed who had chosen | Both are refused, and a bundle of blanks waits for the log like any other |

A second review, of `af7a773`, found that blanks were too good a crowd. Only those who chose come back after a *withheld*, so the relay learns who left a blank, and sends
its victim with those. Blanks now help only a bundle that lacks at most seven members. It also timed a lone ballot by stalling, so a stall now brings the pause too.
At first every failure did, and a third review lost 6 late ballots of 8 to a relay's crash 10 s before the close. That review also showed what is left: with at most eight who chose, a relay can still
have one ballot sealed alone, and the threshold tells it whether one member chose at all.
The rule has a price that we accept: 16 members of 30 who deposit junk cost the other 14 their vote. So many could also unmask them.

Reading that code again showed a second loss. A relay could answer with a spare of junk and send no bundle, and its voters would wait for ever.
The leader now checks the signature, and a signed spare that does not open counts as empty.

Followers did not check it. A lying leader would write an older kind of entry, which has no spare. Refusing those kinds after the first spare leaves the
office's first leader free, and only a new version of the manifest could say that a vote has no old entries. [Version 2 does](tokens.md). Such a leader can still leave a bundle out of the log.

## What it costs

Voters who got a receipt in `checker/scenarios`, over seeds 113 and 9101 to 9103, side by side. Both have faults throughout the last 10 s before each close.

| | 0.2.0 | deposits | and a batch at the floor waits 300 ms (702ffd3) |
| --- | --- | --- | --- |
| `endgame`, of 19,776 | 18,022 | 17,525 | 17,778 |
| `shared`, of 23,132 | 22,129 | 22,024 | 22,338 |

A failing relay now voids a run where it used to split one, so there are more reruns, and those near a close may not finish. The histories showed that
members who trickled back started batch after batch of exactly 30, which one dropout voids. Making those wait won most of the loss back. `endgame` still serves 1.4% fewer.
