# A reload in an outage made a punctual voter late

**Found by** a model that tested the page and `vote` against separate processes.

**How it showed.** An office was down over last call. Two voters cast in time, and after last call one reloaded the page and one ran `vote` again. The office came back, served all who had kept still, and refused those two as late. The seal counted neither.

**Cause.** Until a door has given a ticket, only the session's memory knew when the voter had begun.

**Fix.** The kept choices have the time of Cast, and a visit without a ticket says how long ago that was. Casting anew keeps that time unless it adds a question, as a ticket does.

**Cost.** The office cannot tell such a voter from one who was trying all along. So three who cast without a network, and return together, can pass for voters whom a blackout kept out.

**Test.** `voter.TestALaterVisitIsDatedFromCast`.
