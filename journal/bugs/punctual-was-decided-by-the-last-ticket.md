# The last ticket decided whether a voter was punctual

**Found by** a model that had not written the code, on real processes.

**How it showed.** In three ways.

- A voter tried two questions before their opening, and then voted on one. After the closing time of the other she was still counted in it, or could leave a notice.
- A voter got a ticket in time, during an outage. While the town made that up, it refused her second device as *closed*, and then sealed her as not served.
- A voter with a punctual ticket added a second question. She got a new ticket, and was refused in the first question.

**Cause.** The office judged each join by the one ticket that came with it, and a ticket has one date for all its lanes. Moving that date to the opening made it count in lanes for which she had not asked again. Replacing it lost the old date.

**Fix.** Each lane is judged by itself. The door takes the earliest of this visit and a ticket that counts in that lane, and enters the punctual lanes in the guestbooks. The leader takes a voter as punctual in each lane for which the log or its guestbook has her request. A ticket is never moved on to an opening: a voter who needs a later date gets a new ticket, for just the lanes that she asks for. Tickets and wallets keep their formats.

**The same mistake.** A device that had reached no door dated all its choices anew when a question was added. It now keeps a date for each, and under manifest 7 its join says how much longer it has been asking for the earlier ones. Under manifest 6 it cannot say so, since the office may still run 0.11.0. A device also carried the date of a try before the opening over a break of two minutes, which made a latecomer punctual in a vote as short as that.

**Tests.** `simulation.TestAVoterWhoAskedInTimeIsPunctualOnAnyDeviceAndWhateverSheAdds`, `door.TestATicketFromBeforeTheOpeningNeverComesToCountInALaneThatWasNotAskedForAgain`, `door.TestAVoterWhoAddsAQuestionAfterLastCallIsPunctualInJustTheEarlierOne`, `voter.TestALaterVisitIsDatedFromCast` and `voter.TestATryBeforeTheOpeningDoesNotDateALatecomer`.

**Not built.** A date for each lane on the ticket would have changed the frame and the wallet, and would not have helped a second device.

**Cost.** For a join that seems late, the leader checks the signatures of that credential's joins in its guestbook.
