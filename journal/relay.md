# What the relay may say, and when

Superseded by [deposit](deposit.md), and then by [one-connection](one-connection.md).

## The problem

The shuffle hides whose token is whose. The network can give it away again: a ballot that comes from the
address that joined, or in the order of the voters' round trips, or late from the one voter whom the
office saw leave. The office knows every member by name, with their round trip to the millisecond. So
the relay has to hide times as well as addresses.

One rule came out of it: **nothing that one voter does makes a message to the office at once.**
`TestTheOfficeSeesTheSameWhoeverLeaves` compares all that the office gets, times included, with and
without a voter who leaves.

## Decisions

These were settled by argument and by tests of what the office sees. What was measured is further down.

| question | options | chosen, and why |
| --- | --- | --- |
| When a run's envelopes go | at once; when enough have come; after a time | After the time in the signed outcome. At once keeps the order of round trips. A count can be made up with junk, since the relay cannot read envelopes, and then a real ballot travels alone |
| How members learn the outcome | each polls through the relay; the leader pushes and the relay asks for all | Push, and one question a second for the run. Forwarded polls count the members who are still there |
| Who rebuilds a missing member's key | the office, from shares; the relay | The relay. A share names its holder, and so shows who stayed |
| The envelopes of a voter who has left | dropped; sent | Sent. A bundle that is one short says that somebody left, and the vote is lost too |
| A run with more than 512 envelopes | full bundles and a rest; equal parts | Equal parts, after the shuffle. A rest can be one ballot |
| A bundle that is not answered | shuffle it again, with newcomers; send the same | The same. The difference between two tries would single out the newcomers |
| Proof queries | their own WebSocket; plain RFC 9458 | Plain POSTs, which any Oblivious HTTP client can make. They need no hold, since they follow nothing done by name |

## What we found on the way

- **The hold must cover the dial.** With R the slowest round trip, an outcome without dropouts is at the
  relay 2R after the invitations. But that voter dials the relay only on the invitation, and needs TCP,
  TLS, the upgrade, the watch and the outcome before its envelope arrives, at 5R. A hold of one step
  would have left the slowest voters to travel alone. The office allows for the dial in the hold, even now that most voters
  dial earlier ([round-trips.md](round-trips.md)).
- **The time of a rebuilt key is a leak.** A key is complete with the twelfth share, so its time is the
  twelfth shortest round trip among the neighbours, and moves if a fast one has gone. We first sent keys
  on a 50 ms tick and took that to be enough. It was not: on recordings of 15,000 voters, the attack in
  `internal/lab/unlinkability` beat guessing by 5.3 to 6.2 standard deviations. The status now states how long
  the relay is to gather keys, and the attack scores between -0.6 and 1.0.
- **So is the start of the hold.** It first counted from the first watcher, if the outcome was there
  before. That is the fastest member, and the office could have seen that it was missing. It now counts
  from the next 250 ms tick.
- **So are metrics.** A live count of relayed connections, on a public port, lets an office see whether
  a connection comes at the moment that it expects one voter. A reading is now kept for 10 s.
- **A fallback relay needs longer.** Its watchers must first notice a failure, so they come spread over
  as many as eight round trips. We guessed that twice the hold would do. With a relay's power cut every
  4 s, the attack on arrival order then beat guessing by 10.5 and 7.0 standard deviations in two runs;
  with three holds by 4.2 and 2.6; with four, which we use, by 3.9 and 2.5. Watchers now state the spread themselves
  ([unlinkability.md](unlinkability.md)), and four holds remain for those who do not know it.
- **A hold must not count time in which the relay was paused or out of reach.** It now takes its own pulse, and three watchers
  echo it ([unlinkability.md](unlinkability.md#found-cuts-short-pauses-and-the-loss-of-every-relay)). The time of a bundle then depends on
  voters only if all the witnesses fall silent, or a quarter of the batch never comes.
- **A fallback's longer hold could run past the close**, since the office fits only the first relay's hold to it. It
  now ends 1 s before, by the relay's own clock. The first relay's hold ignores that clock, so that a wrong one
  cannot shorten it.
- **Anyone can make up a run**, and an office may have to sign "void" for it. Questions are capped at 64
  a tick, oldest first, so junk delays a real question and cannot starve it. The first relay is told
  unasked, so most runs never depend on one. Envelopes for such runs were kept for 20 s, so about 50
  connections a second could fill the relay. A full relay now drops its oldest run without tokens. A real run
  is that for about a second, so by arithmetic it takes about 1,000 connections a second to push one out, and
  about 100 to 400 if the run has moved here and waits longer.
- **Retries fed an overload.** A bundle first moved on after 1.5 s, and a declined one on every tick. In a
  starved run of the capital, a follower spent 32% of its time opening envelopes, about ten times what they
  needed. A replica that answers anything now gets 6 s, and declines back off to 1 s.

## Cost

In `referendum rehearse scenarios/region.json` at 86a8830, on a 32-core Xeon 2.8 GHz VM busy with other
work, the step from outcome to receipt, which is mostly the hold, took 0.75 s of a median service time of
1.78 s. `anonymity.alone` was 0.008%. The relay's own logic does not show in a profile; its connections
do ([transport.md](transport.md)).
