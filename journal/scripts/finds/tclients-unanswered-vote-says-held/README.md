# With no answer from the office, `vote` calls a withdrawn ballot held (rank 3)

**Promise.** voting.md: "Both `vote` and `check-choice` go by a majority of the office's replicas on whether a vote is withdrawn, or a code cancelled or used. If no majority agrees, `vote` says so." Status 3 is for "no final answer came".

**Steps.** A ballot is held, and officials withdraw the vote, or cancel the code. Its voter runs `vote --timeout 3s` without choices while her office is out of reach.

**Got.** Status 4 and `rail: held`, with "It is saved as soon as 20 have, and you need not come back". Only the lines "Still trying" show that nobody has answered. With `CONTROL=1` she gives her choice again, and gets status 3 with "your office has not said that it still holds your ballot".

**Cause.** `Session.Results` sets `Unconfirmed` only if the visit has a choice, and `voteAndAsk` warns of an unanswered enquiry only for a ballot that is `Saved`.
