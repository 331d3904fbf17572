# A dispatch's lanes and held lodgements

## The problem

A cancellation travels with an unsigned dispatch, whose lanes say where it stands. Before lodging, a cancelled credential got no token in any lane, whatever the dispatch said.
A held lodgement is withdrawn only in those lanes. Followers have no clock in the log, so they accept any subset of the open lanes, and a lying leader can take one out.

This was found by reading the box beside the holders' test of a cut. No fault on real processes shows it, since it takes a liar. It had two effects:

- **No seal.** A lost letter's lodgement stayed in the pool, and its replacement could join it in the first batch. Holders refuse a batch that has a resident twice, and the log cuts no other.
- **Two votes.** Every honest replica confirmed a paper order by its text and sender alone. The clerk hands out a ballot for each lane that the desk sent, and so also for the one in which the lodgement stood.

`ballotbox.TestOnlyPaperCanLeaveOutALane` and `ballotbox.TestPaperIsNotConfirmedForALaneThatTheLogLeftOut` both failed before the change. They show the state of the box. The holders' refusal and the clerk's words were read in the code, and not played through.

## The options

| Option | What follows |
| --- | --- |
| Officials sign the lanes | It ends both, but changes the order's text, which sealed logs, relays and both verifiers read |
| Every cancellation withdraws in all open lanes | A held ballot in a lane's overtime is lost, and there is no paper ballot for that lane any more |
| **Only paper leaves out a lane, and a confirmation covers the lanes** | The first half ends the stopped seal, and the second the double vote. No format changes |

A lying leader can still cancel a credential under another dispatch, so that the desk gets no confirmation and hands out nothing. It could do that before, by changing the sender.
