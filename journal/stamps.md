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
