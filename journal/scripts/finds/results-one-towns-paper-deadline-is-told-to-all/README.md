# After one town's `extend --paper`, the district's results give that town's paper deadline to everybody (rank 3, d73064d2)

**Promise.** CHANGELOG: "The results give the plan's deadlines".

**Steps.** `paper_deadline` 21:00, `paper_closes` 22:00. Only A is extended, until midnight. The results of LV, and of any office between, say "Paper ballots must be handed in by 00:00", with no "in some places". A voter of B who follows that finds the desk closed. B's own page is right. CONTROL=1 extends nothing.

**Cause.** `timetable` takes the deadline from `lastPaperClose`, the latest beneath the office. Likewise a long online extension of one town removes both paper lines from the district's page.

**Fix.** Give the office's own deadline, and the extension as for online polls. 0.11.0 gave only the latest close.
