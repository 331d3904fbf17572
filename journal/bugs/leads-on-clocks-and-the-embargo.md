# Leads on clocks and the embargo

**Found by** a model that had not written the code. It saw the false alarm once on processes, and read the rest.

| Fault and cause | Fix | Test | Cost |
| --- | --- | --- | --- |
| A town published its paper count while another took ballots in its overtime, since the embargo held only the seal | It takes no return under the embargo, and the command asks again | `TestNoPaperCountIsOutWhileAnotherTownMayBeOpen` failed before | A return waits as the seal does |
| Another model then showed two holes in that on processes. A village below its floor seals at once, and so does a province whose towns have failed | Only a seal with ballots shows that the embargo is over, at any office | `TestNoPaperCountPassesTheEmbargoBesideAnEmptySeal` failed before | The same |
| With one fast clock and one dead replica, a town's parent never learnt of an extension. Each replica stopped telling by its own time of day | They go by the office's time, also for a disclaimer | `TestATownWithAFastClockAndADeadReplicaTellsOfItsExtension` failed before | None |
| A follower whose clock ran at 0.3 times the rate raised the alarm that its leader lies. It had carried the keepers' answers on by that clock | Only an answer that has just come raises the alarm | `TestOnlyFreshAnswersAccuseALeaderOfAnEarlyEntry`, which does not compile without the fix | A true alarm comes half a second later |

A leader also never hands over while its followers drop an early entry. An honest one [no longer makes any](clock-leap-passes-for-time.md), and a lying one is *leader-withholds-service*.
