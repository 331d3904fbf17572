# Another question's gathering held a final batch, or sent it home

**Found by** a model that tested the close of 0.7.0 as separate processes.

**How it showed.** At a quiet office, 40 voters in line for a closing question were told to come back in two hours. With closings 85 s apart, no batch started until the hard stop.

**Cause.** An office has one calendar, which moves on to the next question at each last call. It was applied to every lane and every voter.

**Fix.** A gathering that ends after a lane's last call does not hold that lane, and is not named to a voter who waits for it. That costs nothing. We did not give each lane a calendar: voters could keep only one time.

**Tests.** The last two cases of `line/testdata/gatherings.txt`, and rule 5 of `TestRandomClose`.
