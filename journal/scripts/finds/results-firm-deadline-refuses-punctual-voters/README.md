# Under a `deadline`, an open town refuses punctual voters, and takes no notice from them (rank 1, regression of d73064d2)

**Promise.** C20 and C26, both unchanged in guarantees.md: "A voter who is back before the closing time is served, whether or not anybody saw the outage", and "using a second device costs no vote". No known issue or row of journal/promises.md narrows them.

**Steps.** A voter casts 6 s before the deadline while her own network is down. She runs `vote` again 124 s after it, 16 s before the closing time. She is refused as `closed`:
1. On the same wallet, with a right clock, if the question was **extended**.
2. On the same wallet with a clock 5 min slow, or an hour fast.
3. On a second device. Only journal/bugs/vote-after-the-deadline-counted.md admits this.
4. (Seen once, not in the script.) On the same wallet, if her try ended over two minutes before the deadline.

In 1, 2 and 4 `vote` dates her itself, and says "You began in time, but your office did not record your notice ... It takes them only for a day after it closes". The seal is clean, and the results say that there is no notice. A voter with none of these is served. CONTROL=1 has the same hours under `closes`, and all five are served.

**Cause.** `voter.Config.askingSince` keeps her date over a break of two minutes only by the manifest's planned hours and the device's clock. Until now that mattered only after the closing time. `dateAttempts` does it rightly, by the office's clock and hours, but only for a notice, which an open office declines.

**Fix.** When `dateAttempts` finds her punctual and the lane is open, join again with that date. For 3, narrow C20 and C26.

0.11.0 has no firm deadline, and serves everybody until the closing time.
