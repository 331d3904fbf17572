# After an online extension, the results give voters two wrong deadlines

**Rank 2.** It takes plain use, under a plan with `deadline` and `paper_deadline`.

**Promise.** EM13 and reference/orders.md: with an online extension "the paper polls stay open at least as long". R12.

**Steps.** Both deadlines are 20:00, and the desks scan until 22:00. Officials give `extend A --until 21:00`.

1. A's results say "Voters must begin by 21:00" and "Paper ballots must be handed in by 20:00". The command says nothing of paper.
2. The district's results say "It was extended in some places, until 21:12". The order said 21:00, and that is A's firm deadline.

In the control the whole district is extended, online and on paper.

**Cause.** `paperLines` in `results/news.go` takes the paper deadline only from the close of the paper polls, which an online extension moves only once it passes `paper_closes`. `timetable` gives `time.extended` the closing time, where `time.paperExtended` gets the deadline.
