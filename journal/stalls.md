# Dating a voter through a stall

## The problem

Three recorded votes broke rules of time while their whole machine stalled ([keepers-check](keepers-check.md)). An honest latecomer voted, latecomers left notices, and seven punctual voters went unserved.
We had put that down to the record's clock. **The product was at fault, for all but the last.** The records themselves are gone, so what follows shows causes that give the same breaches, and not which one struck then.

## How we knew

The simulator could pause servers, but no voter in the middle of a handshake. It now can. `TestRandomStallsAtAClose` has servers and voters stand still again and again, together or apart, for up to 12 s.
We did the same to real processes with SIGSTOP, under the recorder of that check.

| | Before | After |
| --- | --- | --- |
| Of 200 simulated closes: with a latecomer's notice; with a latecomer listed | 2; 4 | 0; 1 |
| Of four recorded votes: with a latecomer's notice; with a punctual voter told *closed* | 1; 2 | 0; 0 |
| A latecomer counted, in 16 aimed cases | 2 | 0 |

The first two rows were measured before the last refinements of the fix. No random stall made a latecomer count. It has to fall within one round trip, so we found it by reading, and then aimed at it.

## The causes

A join says how long its voter had waited when it was written. A door knows only that this was between its request and the join's arrival, and took the earliest. So a stall before the writing counted twice.

- **A stall of both ends.** The benefit was bounded by three quarters of `last_call`, but not if the door had had trouble itself. Ten seconds then took a voter from after the closing time to before last call.
- **A stall of the voter's disk.** A client asks its run to allow for four times what a save took. The door also took that off the date, with no bound, although the wait included the save. A save of 2 s was worth 8 s.
- **A stall after the writing.** Here the bound itself was wrong, and a punctual voter was told *closed*.

With the default `last_call` of ten minutes, the first two take a stall of ten minutes, or of two and a half.

## The fix

A door now works out both ends of the time in which a visit began. If a last call lies between them, and the doubt looks like a stall, it asks for another join, up to four times. The bound applies always, and to the whole benefit.

| Tried: ask again whenever the doubt is over 1 s | Outcome |
| --- | --- |
| At any time | Voters with round trips of 1.5 and 2.5 s lost their votes in three tests, since the office had stopped waiting |
| Only if the answer can come before the closing time | One still did, whom a cut-off leader had held first |
| **Only once the lane has closed. Before that, at a round trip of 1.8 s if there is time, and else of 3 s** | Kept |

## A short stall

That fix left a stall of under 3 s looking like a slow line, since the extra round trip could cost a truly slow voter the vote. Its voter was dated up to 4.5 s early. She could then be listed as not served, or keep her ticket and vote in overtime.

The price of asking again came from the leader, who did not know of a voter until she was dated. A door now tells it at each tick while it is asking. The leader counts her as met from the first such note, and keeps the lane open for her.
So the door can always ask, and does whenever more than a second of doubt decides. It takes the delay for the line's only once two round trips in a row agree within 0.3 s.

| Option | What came of it |
| --- | --- |
| The kernel's least round trip, in place of the door's | Not built. A proxy hides it, and the simulator could not test it |
| Pass the first join on, and take its date back later | Not built. The voter would have the early ticket by then |
| Ask again, and tell the leader | Built. By itself it still lost the voter whom a cut-off leader holds, since that door can tell nobody. The wait after a leader has fallen silent near last call is therefore 1.5 s longer |

The first version told the leader only who the voter was, and five of 1,000 random closes then failed, all with slow lines. In three, the time of the extra round trip passed for the word of one who had been kept out, and the office closed about 20 s late. In two, a voter was lost while she was undated, and was neither missed nor waited for.
So the note carries her first join, and the leader goes by that in these matters.

A voter on a slow line who begins within about 2 s of last call now pays one more round trip. A voter with a round trip under 0.3 s costs no note.

## What stays

- **Two stalls of the same length in a row** still look like a slow line, and date their voter early by one of them. So does a fifth stall, after four requests.
- **Voters who stand still while their office runs** look like voters who have left, or never came. The office closes, and they are listed or leave notices. That is *outage-without-a-trace*, with the outage in the device. It gave unserved voters in 5 of the 200 closes, and in the recorded vote in which only the voters stalled. Stalls that the servers shared gave none before the hard stop.
