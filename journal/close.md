# Closing like a polling station

Superseded by [lost-time](lost-time.md), but for the idea of a polling station.

## The problem

Up to 0.5.0 the closing time ended everything, and a family of rules tried to fit runs into the last seconds. In 29 of 174 rehearsals with faults,
7,154 honest voters had an entitlement spent and their ballot refused as *closed*. The causes differed: followers cut off across the close, a hung relay,
an office frozen just after it issued, and plain overload. All had one shape. Spending and counting were two entries, and the close could fall between them.
The rehearsal reported no violation, because each refusal was true to the clock.

## Options

| option | why not, or what came of it |
| --- | --- |
| More margin before the close | Any margin loses to a longer pause, and each second of it strands voters when nothing is wrong |
| Give the entitlement back when the ballot is refused | The office has read part of the batch by then, so a second vote can be subtracted. And the vote is over anyway |
| Let the close wait for held runs, and serve whoever was in line | Chosen |

The hold has the ballots in it, sealed. The close cannot pass a held run, so nothing lies between spending and counting. A ticket from any door proves that
a voter was in line, and it survives a failover because all replicas stamp with one secret. [protocol.md](../docs/protocol.md#the-close) has the rules.

## What failed on the way

- **A total that waited five seconds for nobody.** A new leader cannot know whether voters are on their way back, so it waits `TicketWait`. With leaders killed
  at the close, that put the total 5 s late in offices whose line was long served. The leader now notes in the log who is left after last call.
  If that is under the floor, nobody could be served, and the next leader closes at once. The note also carries their requests, so the seal still counts them.
- **A door that kept its voters.** Cut off from a new leader, it held 40 voters for 10 s while the others closed with no ballots and nobody "not served".
  A door now turns voters away after `Unheard`, which is shorter than `TicketWait`. The timing test asserts that.
- **Calling a held run void when its lanes closed.** A lying leader could read a batch, show one follower a close, and have it sign a void. Such a run is
  now issued with no lanes, which is no proof for voting again ([protocol-review.md](protocol-review.md)).
- **A second device that asked for fewer questions** took the first one's place and dropped it from the count. One storm in 3,000 showed it. So did a voter
  who had just been told to join again. The close now counts both, though they hold up no close.
- **That count then gave a false reason.** A close that listed a floor of voters had meant the hard stop. With recent dropouts in the list, 28 stranded voters were told so
  a second after the closing time, in two of three runs of `silence.json` and all three of `storm.json`. The reason now also needs the hard stop to have passed.

## What is still wrong

The seal counts those who are at the office when it closes, or were a moment before. A dropout who is away then, or still backing off from an outage, is told *stranded* on returning and is in no count.
In `scenarios/checks/outage.json` that was 31 and 47 voters in two runs, and at some offices enough for a batch. In another check, three voters backed off through 7 s of service and lost their turn.

## What it costs

The total can now come later than the closing time, since a dropout who returns with a ticket is still served. In `rush.json` that took 1.6 to 2.3 s,
where `two-legs` took 0.3 s and served about 200 fewer. A ticket takes the voter's word for the time spent dialling, so a liar can get one up to the closing time, when voting is open anyway.
