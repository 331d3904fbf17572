# One lost goodbye holds a calm town until its hard stop, and marks its seal (rank 2, new since 0.11.0)

**Promise.** Issue 76 point 2 ("A voter who has finished is no sign of an outage ... Ordinary dropouts must mark no seal, and hold no total").

**Steps.** 21 voters vote within ten seconds. One more lodges, gets her receipt and exits with 0, but her packets stop after her lodgement, so her goodbye is lost. Nobody else comes. The town lists a `cut-off`, stays open until its hard stop, and its seal says `cut-short`. 0.11.0 closes on time with a clean seal. QUIET=15 leaves 15 s before her, so that there is no rush. The control keeps her line. 4 minutes.

**Cause.** 2b5b5f93 has the door notice stopped packets after her answer, and the faint sign weighs a voter whose ballot is saved like one who lacks it. journal/bugs/last-voter-was-cut-off-unnoticed.md accepts this for a voter who loses her signal "just as she lodges". It is the price of town B in clients/lodger-cut-off-leaves-no-mark, which looks the same to the office. So the two demands conflict: choose one, and say so. Issue 76 cannot be closed with point 2 as it stands.

With QUIET=15 the town closes on time, and the seal still says `cut-short`. These runs had a last call of 105 s.
