# `freeze --follows` accepts a vote on the addresses of one that is still open by an extension (rank 3)

**Promise.** J18. An earlier check read this as a lead.

**Steps.** `extend LV` keeps the first vote open for a day, and it still takes ballots after its planned close. The organiser freezes the next vote, which opens an hour later on the same addresses (`secrets renew` keeps them), and says `rail = "finished"`, as the reference tells for a question that is still open. `freeze` succeeds and uses up the rolls. One of the two votes then has no servers.

**Cause.** `Sequel.CheckServersFree` (setup/lineage.go) goes by the manifest's planned `Closes` and `PaperCloses`. `readSequel` has just asked the offices, but not for their hours.

**Control.** If the plan itself has the later closing time, `freeze` refuses. Shown 2 of 2 times.
