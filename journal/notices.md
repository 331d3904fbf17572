# Notices of those who were kept out

## The problem

Up to 0.8.0 a quiet office always had a line, and its loss showed that the voters' network had failed. With lodging nobody waits, so such an outage looks like an empty town.
In a model of 20,000 evenings in which only unseen networks fail, 6,688 left a punctual voter in no count. The seal then has `not-served 0` and `uncounted 0`, which reads as "nobody was kept out".
No rule at the office can mend that, since the office has seen nothing. Only the voter knows.

## What was built

A client that began by last call and is refused as too late signs a notice of 100 bytes. For a day the office logs one for each credential and question, and publishes them beside its seal.
The results, the audit, the second verifier, `list` and the monitor count them as the voters' own word.

| Choice | Why | What it replaced |
| --- | --- | --- |
| A connection of its own to each replica, and a small state machine beside the ballot box | It works after the seal, and needs no line. Each replica answers from its own log, so a leader cannot say that a notice is recorded | A frame on the join's connection saves two dials, but needs notes to the leader and a round of cosigning. It was not built |
| Signed answers of single replicas, which the client counts | The office gathers no signatures | A docket that a majority signs |
| None for a voter whom the seal has as not served or uncounted | The three numbers can be added up at any level | With notices inside `uncounted`, every sum would need each town's seal |
| None until the lane has closed | Who has voted is then final, so the list only grows | Logging them in overtime would let a later ballot take one back |
| A false notice in a list is left out, and fails no audit | One replica signs the list, and must not be able to fail a sound count | Treating it like a false verdict |
| The results ask each town | A parent's log stays still after its seal | Sums that roll up would cost entries at three levels for each notice, for a day |

An office without notices sets no timer and logs nothing. In the simulation, 40 voters who return together take at most four entries.

## Who began in time

If the office has dated the voter by last call, its refusal says so. The hard case is a visit that reached no door, and another hours later. The wallet keeps [when it tried](bugs/early-visit-costs-a-notice.md) each question.
The later visit takes the time since then from the office's clock, and compares that with the office's last call. So a wrong clock on the device and an extension both come out right, and an honest latecomer never signs a notice.
The test has one voter begin a second before last call, and one a second after.

We did not let that date into the join. A voter who tried once in the first week could then come in overtime, after other towns' counts are out.
Such a voter does leave a notice, though, if she comes back only after the close. That is one reason why the results call it unchecked.

## Asking 1,800 towns

One status covers all of an office's questions. A count is taken only if a majority of the replicas give the same, so one liar can neither make up notices nor hide them.
A count is kept for 150 ms times the number of towns beneath the page, and renewed only when somebody reads it. By arithmetic that is about 20 requests a second for the whole federation, and none after the day. It was not measured at that size.

## Wrong guesses

- The client first asked for the office's clock with an enquiry. The server answers those outside the node, so no simulation could test the later visit, and the answer is unsigned. The signed answer to a notice now carries the hours.
- We first counted any attempt from before last call. In one rehearsal 206 of a question's 208 notices were of voters who had come before it opened, and returned only after the seal. An attempt now counts only from the opening on.
- We expected to port the client's rule of changing doors after six runs. A voter lodges after two, so the rule could never fire, and it is gone.

## What remains

A voter who never gets through within the day, or loses her wallet, leaves no notice. The results say so. An office that was recorded as failed has its whole roll counted as missing, so its notices are not added.
