# Ringing finished voters back

## The problem

A town whose last voter lost her signal said `cut-short`. If a rush had ended with her, it also stayed open until its hard stop, and every total waited. One goodbye that a full link had lost did the same. That befell 4 of 50 busy towns on calm evenings in the simulator, and probably fourteen towns in two runs on many machines. [Noticing stopped packets in every state](bugs/last-voter-was-cut-off-unnoticed.md) had made it more common than in 0.11.0.

The office gets the same bytes from that voter as from the first victim of an outage, behind whom punctual voters wait. Only a later voter could end the doubt, and after last call there often is none. So no rule that only listens can be right in both runs. The office needs new evidence.

## The options

Only the last was built, so the others have arguments and no numbers.

| Option | What speaks against it |
| --- | --- |
| A voter whom the office has served is never missed | A lost receipt looks like a lost goodbye. Town B of the script `lodger-cut-off-leaves-no-mark` would again close on ten punctual voters with no mark. It also does nothing for a voter who drops out earlier |
| The client says its goodbye again, on a new connection | Her program must keep running, and a phone that has lost its signal cannot |
| Wait longer for the connection that has stopped | It mends a loss of a few seconds, and no dropout |
| The last voters' pages stay connected as probes | It changes the protocol and both clients, and ends when she closes the page |
| **The door holds back its FIN, and sends it later as a probe** | See [what it costs](#what-it-costs) |

A device that closes a TCP connection waits about a minute for the other end's FIN, and its kernel acknowledges that even if the program has ended. So a door keeps its end of the last 32 connections whose voters had a receipt and said goodbye. We call those **farewells**. To **ring them back** is to send the FINs. No client changes, and no format does.

The leader has that done when a doubt rests on stopped packets and nobody has been heard for 5.5 s. An acknowledgement shows that packets get to that voter and back. Silence shows nothing, and the doubt then stays as it was. The rule of the close is untouched: the interruption is listed until the answers came, and is made up like any other.

| Limit on the evidence | Why |
| --- | --- |
| A reset is no answer | A firewall that keeps the voters out can send one |
| Answers do not count against voters who hung up or fell silent | The kernel of a proxy that has failed still answers |
| They count for nothing while an eighth of the devices are silent | That is the share by which missing voters already show that one network has failed |
| Four answers make up for one of several who went missing together | As four voters do. Nobody need make up for a voter who was served, since she has no reason to come back |
| A further voter whose packets stop needs a new test | Earlier answers may be from before her network failed |

That table is the first design. [One invariant](#one-invariant-in-place-of-the-guards) has since replaced the eighth, and answers no longer erase a doubt.

## What it gains

`TestOrdinaryEvenings` has voters come until last call, and nobody after it. The packets of 2% stop for good while they vote. In the first two rows the closing time is 2 min after last call. The last has the default times, and another 2% lose their goodbyes.

| Build | Evenings | Marked | Held until the hard stop |
| --- | --- | --- | --- |
| Before | 100 | 4 | 0 |
| 8 farewells at a door | 500 | 3 | 2 |
| **32 farewells** | 500 | **0** | **0** |

On real processes, [last-voter-loses-her-signal.py](scripts/last-voter-loses-her-signal.py) had both towns wait until their hard stop and say `cut-short`. Both now close on time with no mark. Its twin, in which the whole network fails, still counts all twenty who were kept out.

That script, and `voters-lost-goodbye-holds-a-calm-town`, give all voters one address. Since answers from a shared address count for nothing, they no longer show this as they stand. The second also cuts off every voter's device, and not only the last. [A script with an address for each voter](scripts/calm-rush-with-own-addresses.py) does: the town lists 5.5 s, and closes on time with no mark.

## What failed on the way

- **Eight farewells were too few.** In a small town all voters use one door, and three to five dropouts among the last fifty take 12 to 20 answers.
- **A first form kept each farewell for 16 s before it made room.** An early crowd then took all the places, and the last voters none. In `TestAnswersFromOneOfTwoNetworksEndNoDoubt` half of the last voters are on a network that fails, yet 32 of 32 answered, and the town closed on eleven punctual voters. We first blamed the share that may be silent, and lowered it from a fifth to an eighth, which changed nothing. Nor did one farewell every half second help, since the voters of a batch all leave at once. A door now keeps every farewell unless it has long had over two a second.
- **A voter who is cut off also falls silent,** and could be missed for that, which no answer refutes. That marked 2 of 500 evenings. The leader now remembers that her packets have stopped.
- **A check then found [three ways](bugs/ring-ended-a-true-doubt.md) in which answers ended a true doubt.** The figures above are from before those fixes.

## One invariant in place of the guards

Checks found [eight ways](bugs/ring-ended-a-true-doubt.md) in which answers ended a true doubt, and the first five each got a guard. All had one mistake in common: we took an answer to show that voters could vote, and erased the doubt for it.

An answer shows less. A FIN has no data, and nor have the first packets of a dial. So where all devices answer, a voter who dials will reach a door, and there she joins or is seen to fail. A ring thus turns an outage that cannot be seen into one that can. The invariant is that **answers erase nothing, and count only while no device is silent and nobody is seen to try in vain.** The leader works out what is left of a doubt each time it needs that. So nothing has to be taken back, and the log has the doubt for the next leader. Only a minute after last call is it forgotten.

All numbers are from the simulator. The calm evenings are those of `TestOrdinaryEvenings`, with both patiences. In the third column each device also fails to answer with a chance of 2%, which is a guess at real phones. The last column is `TestFilteredEvenings`, and the small carriers of `TestACarrierOfAnySizeIsMissedByItsSilence`.

| Option | Calm evenings marked | The same, with 2% silent | Lost with no mark |
| --- | --- | --- | --- |
| No ring: `ringBack` returns at once | 14 of 100 | The same | Neither carrier. Random filters were not played |
| [A guard for each case](ringing-back-guards.patch) | Not played again | Not played | 8 of 100 filters, and both carriers |
| [The invariant, but an eighth may be silent](ringing-back-eighth.patch) | Not played | 0 of 100 | Both carriers. Random filters were not played |
| **The invariant** | **0 of 1,000** | 6 of 100 | **0 of 100 filters, and neither carrier** |

None of those calm evenings closed late. We chose the last row, since a needless mark is better than a lost voter. **Its zero holds only if every finished device answers.** With 2% silent the ring still saves about half of the needless marks, and we have not measured real devices.

| Not built | Why |
| --- | --- |
| A ring with data of full size | A device whose program has closed the connection answers data with a reset, which a firewall can send too. And no kernel sends a long packet back. It would take clients that stay connected |
| Weighing networks by their voters | With no silence allowed there is nothing to weigh, and an address does not say which network it is on |
| Ending the doubt only a minute after last call, with no answers counting before | It is simpler still. But the seal would list an interruption that reaches past last call, which waives a `deadline`, and a town with short times would close a minute late |

**The premise has a gap, and it loses voters.** A further check had a filter drop all packets over 56 bytes, which stops data and a dial's first packet, and passes a ring. On real processes the town closed on 105 punctual voters with no mark, and 0.11.0 counts them all. The doors get the same bytes as on a calm evening whose last voter loses her signal, so no ring can be right in both. [This patch](ringing-back-keeps-the-mark.patch) lets answers end the wait for a rush that has stopped dead, but not its mark. It marks 2 of 400 calm evenings, and every rush that ends with a lost goodbye before last call, so `TestOrdinaryEvenings` and `TestLostGoodbyesAtTheEndOfARushHoldNoTotalAndMarkNoSeal` fail. It was not played against that filter, and does nothing for a town without a rush. Only the first row of the table above is sound in this case too. It stays open under *outage-without-a-trace*.

**A stranger** cannot raise a doubt with unfinished dials. Three of them can keep one that a voter's stopped packets have raised, and the town then waits as it would without a ring. Under the guards he could do that until the close, and now only until a minute after last call. In return, a dial now counts however soon it ends.

**A way that loses only long packets** needs no ring to lose voters. With limits of 576 and 1,200 bytes, [stuck dials](bugs/signs-that-reached-no-seal.md) mark the seal on real processes, and about 100 voters are still not served. To hold the doors for such dials would let any stranger hold every total. Dials that show no lost packet mark nothing, since a health check makes the same, and `TestDialsThatSayNothingMarkTheSeal` has that case of *outage-without-a-trace*.

**A way that admits no dial breaks the invariant.** A model that had not written it showed that on real processes, with a filter that drops packets of over 56 bytes. That passes a FIN and no SYN. The town closed on time with no mark on 105 punctual voters, and listed two. Under the same filter 0.11.0, which has no ring, counts them all. So this loss is new, and `TestAWayThatAdmitsNoDialHidesNoLoss` is marked. Answers could end the wait after a rush that has stopped dead, and leave its mark. That has not been tried, and it would mark the calm rushes that end with a lost goodbye.

## What it costs

- A door holds up to 32 descriptors for up to 45 s, and as many again while it rings. They come out of the 512 that are kept spare.
- A kept connection costs about one packet more, since the goodbye is acknowledged by itself. A busy door keeps two a second.
- Such a voter's WebSocket gets no close frame, because a device that has closed its end would answer that with a reset. No client waits for one.
- **A doubt can now end that was right.** That takes a network on which none of the rung devices is, one that fails again after the answers, or one that passes them and lets no new connection reach a door. A filter that resets a dial before any of its data has arrived is of the last kind, since the kernel keeps a silent connection from the door for a second. One voter who got through on another network has always ended a faint sign in the same way.
- A failover between the ring and a minute after last call brings the doubt back, with nobody left to ring.
- A lying door can claim answers. It could already claim a voter's goodbye or join.

## What is left

*lost-goodbyes-pass-for-a-blackout* stays open for these cases.

| Case | Why ringing does not help |
| --- | --- |
| Nobody finished in the 45 s before the last voter, as in a village late in the day | There is nobody to ring |
| The last voters hang up together, or fall silent | A failed proxy looks the same, and would answer |
| Several held voters are cut off | A held voter who stays has no farewell |
| Last call is only seconds before the closing time | The doubt ends about 7 s after the last voter, and that span is still made up. In `TestLostGoodbyesDoNotHoldAnOfficeUntilItsHardStop` the close is 17 s late and clean, where it was 30 s late and marked |

We have not measured how many real devices answer. A carrier's router may forget a half-closed connection sooner than a kernel does. If one does, towns are marked as they were before.
