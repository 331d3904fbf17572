# Dating the signatures of officials

## The problem

If a lying office took a document that an official had signed after being replaced, both recounts passed (*signature-has-no-date*). [An earlier entry](what-an-archive-cannot-show.md#when-a-replaced-official-signed) weighs four ways that do not work, and arrives at the *stamp*: a keeper office signs that it saw the signed document while it knew of so many replacements. A first patch did that for orders in one recount, and listed four things that it lacked.

## What was chosen

| Question | Options | Choice |
| --- | --- | --- |
| Where does the stamp go? | In the document, or in a list that the office publishes | In the document. A town that delivers its return and then fails for good would never publish the list |
| Who states the number of replacements? | Each keeper replica, as in the patch, or the leader that asks | The leader. All replicas then sign the same bytes, and one that knows of more sends its board instead. A liar gains nothing: too low a number is refused, and too high a one fails the audit |
| One request for each document? | That, or a Merkle root of all that wait | The root. One batch of up to 256 is under way for each board, so a desk's burst costs a thin line one request for each round trip |
| Who demands the stamp? | Only the audit, as in the patch, or every replica too | Every replica. Otherwise one lying leader could log an order without it, and the audit of an honest office would fail once a signer was replaced |
| When is it forgotten? | | 30 s after its sender last asked. Until then each repeat gives the same entry, which is not proposed twice |

The patch's note said that the audit cannot know which office took a return. That was wrong, since the return's signed body names that office.

A return can be handed to an office above the signers', and that office's keepers were not told of the signers' replacements. They would have stamped anything. From manifest 6 on they are in a board's audience.

## What it costs

A town that goes by its parent's officials already polled its keepers before each order. We first asked for the stamp and then polled, and `TestOrdersThatComeTogetherShareTheirPolls` failed, with 36 questions where it allows 18. The request for a stamp now is the poll, so those orders wait no longer than before. Any other document waits one more round trip to the quickest keeper office, which must answer for the entry anyway. Each keeper replica makes one signature for a batch. With three replicas, a stamp of a batch of one has 186 bytes, or a line of 255. A desk's registrations, which are most orders of a voting day, need no stamp. No ballot is touched.

## What is left

The liar may ask any of its keeper offices, so one that has not heard of the replacement, or has lost its disks and not yet heard again, stamps a late signature. That is the case in which an honest town takes one too (*replaced-official-has-help*). A vote under manifest 5 has no stamps.

**Tests.** `audit.TestAnOrderThatAReplacedOfficialSignedTooLateIsFound`, whose eight archives the second recount judges too, and the three simulations in `stamp_test.go`.

## A check by a model that had not written the change

**An order waited half a minute for a leader whose line was down.** We gave the same order under manifests 5 and 6 in 400 simulated federations of two to nine offices. Each had up to four faults: dead offices and replicas, restarts, and cuts in one or both directions. In about 50 the order came much later under manifest 6, and in 8 not within 30 s. In each that we read, the town's leader could reach no majority of a keeper. Such a leader gives way 3 s after it has proposed an entry. But the order now waited for its stamp, so nothing was proposed, and an idle leader calls its keepers only every 30 s. An extension given in the last half minute could have come too late. The poll of manifest 5 had the same fault.

A leader that has had no answer for a second now proposes an entry without effect. All 400 orders then come at most 1.6 s later than under manifest 5, or come under neither. We did not have followers ask for stamps too, since the entry needs a leader that reaches the keepers anyway. The test is `TestAnOrderUnseatsALeaderThatReachesNoKeeper`.

**The audit had stopped listing what a replaced key signed.** A stamp shows that a signature is older than the replacement, and not that its owner made it. A thief uses a key before it is replaced, so officials still need that list. And a late signature with the stamp of one keeper that had not heard passed without a word, where 0.10.0 listed it. The list and its note are back under manifest 6.

**What is left is a limit, but not for the reason given above.** The liar's case is wider than the honest town's. An honest town takes a late signature only if none of its keepers that answer has heard. A liar needs just one that has not, and may choose among six. We considered demanding the stamps of as many keepers as an entry needs. But an honest office can be down to any one keeper, by silence or by order, and no archive shows which keepers it had. If that one has not heard, the honest office publishes the same bytes as the liar. So a recount that fails the liar fails that office too. It can only list the document, which it now does.

**Read and found sound.** An order to leave out a keeper is not logged and needs no stamp. `recover` logs no document. Every entry needs the majority of some keeper office, and keepers stamp in any state, so a stamp needs nobody else. Stamps are judged by the amendments in the log, so replicas agree on them. Nothing compares two offices' copies of one order byte for byte.

### A second check, of that limit

A model that had written neither the change nor that argument found that **the limit holds**, with one correction. Silence alone leaves an office one keeper only if it has just two. With more, silence leaves two, and the step to one takes an order.

So we looked at a rule that demands two stamps, or one stamp and that order. It ends nothing. The two keys that sign a late document can sign the order too, and no keeper is there to date it. Only for a return that is handed to an office with other officials would it raise the bar, from one keeper that has not heard to two.
And a keeper that has not heard signs the same bytes before the replacement and after it. So a recount that fails the late document also fails one that was signed in time.

The audit's test has what holds: a stamp from after the replacement is a finding, and every document with an earlier stamp is listed.
