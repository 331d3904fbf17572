# A join left out the tries that its wallet had

**Found by** a model that had not written the code, on real processes, in five ways.

**How it showed.** A voter tried without a network, and was back on the same wallet in time. She was refused if she reached only the leader, had a slow line in the last 20 s, met a failover with her ballot on its way, or came in the overtime of an extended question. And a latecomer whose clock was slow counted once she had set it.

**Cause.** A voter was dated in two ways. The kept choices carried a date into the join, but only by the planned hours and over short breaks. The wallet had every try, but told of them only after two refusals and a majority's dating. It also kept a try that the office had already dated as late, by a clock that could change.

**Fix.** Every join says how long ago its wallet first tried after the opening, and the door dates that by the office's clock and hours. So the kept choices no longer have dates for single questions. A wallet forgets the tries that the office has refused as late.

**What stays.** The kept choices still say how long this visit has lasted, since the office takes that for time in which it kept her out, and manifest 6 has nothing else. A majority still dates a notice. It also dates a voter whose clock is too wrong to say which try followed the opening, and who has had no answer to an enquiry.

**Cost.** A few bytes in the join of a voter who has tried before. A clock that is set after a try that reached no server [still misdates that try](../close-last-cases.md#a-second-device-under-a-firm-deadline).

**Tests.** `voter.TestAPunctualVoterNeedsOnlyOneDialToGetPastAFirmDeadline` and `TestALatecomerStaysLateOnceHerClockIsSet`.
