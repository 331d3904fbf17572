# `letters print` dates an own template "1 January 0001", and refuses the page of a plan that 0.11.0 froze (rank 3, d73064d2)

**Promise.** A command that follows 0.11.0's reference works, or CHANGELOG has its upgrade step.

1. A town's own template with `{{.PaperCloses}}` prints "Post your ballot by Monday 1 January 0001, 00:00 UTC" on every letter, with status 0. So it does for any plan without `paper_deadline`, new or frozen. CHANGELOG says only that the time is no longer given. An unedited template of 0.11.0 silently loses its paper sentence. Fix: a zero `Moment` should fail the print.
2. For a vote that 0.11.0 froze with `page = ".../index.html"`, that very address is refused: "the manifest names the voting page .../index.html/". So is the folder. Cause: 0.11.0's room is `.../index.html/turns`, and `CheckVotingPage` strips `/index.html` from the typed address only. The address that it asks for is not the page.

CONTROL=1 prints both with 0.11.0, rightly.
