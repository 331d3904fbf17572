# The check on a second device never gets an answer on a thin line (rank 2)

**Promise.** SD1 and SD3 (3 only "if the office does not answer"), on the line of 32 kbit/s that C9 promises to serve. No fault is needed.

**Steps.** A town has 12 questions and the default batch of 100. A voter's ballots are shuffled. She runs `check-choice` on a line of 32 kbit/s.

**Got.** Exit 3 after 22 s, every time: "unreachable: ... use of closed network connection. That is no alarm, so try again later". The office is healthy and still sending. 5 of 5 checks in two votes. With 6 questions it takes 15 s of about 20, and passes. `CONTROL=1` (10 Mbit/s) passes. The page uses the same function (not run).

**Cause (read).** `gather` in voter/check.go has one fixed deadline, `2*enquiryLimit + keyTime()`. That allows for the keys, and not for the run's receipts, which have 32 bytes for each ballot of the batch (38 kB here). After 1 s it also asks the third replica, so three copies share the line, and two must arrive whole.

**Fix to try.** End on silence, as `onWeb.get` does, or add the receipts' size at `ThinnestLine` for each replica. Fetch the bundle once, and only the claims from the others.
