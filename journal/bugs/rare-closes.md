# About one random close in 500 stranded voters

**Found by** `TestRandomClose`, in sweeps of new seeds that a model ran. Nearly all had the voters' network fail near last call, so further sweeps gave every close that fault.

**How it showed.** Up to a whole batch who had begun in time and stayed were stranded, often in no count.

Two causes have entries of their own: [an extension](extension-in-the-final-batch.md) and [a flapping door](flapping-door-lets-liars-in.md). These are the others.

| cause | fix | test |
| --- | --- | --- |
| The first voters back after a short outage have waited under 3 s, so their word was not taken. Those who began earlier had only dead dials left, and came after the final batch | Three who waited 1.5 s in a span in which nobody spoke show an outage, latecomers too (`line/kept_out.go`) | `TestAShortOutageAtLastCallStrandsNobodyWhoseDialsDiedInIt`, `TestLatecomersShowAnOutageOverLastCall` |
| After a jam all are told to join again, so an outage just then cost the leader no connection | Whoever does not join again counts as lost | `TestAnOutageJustAfterAJamStrandsNobody` |
| Losses after last call mattered only if they made a batch, without those whom the run had dropped. And an entry was let go at 2 s before the closing time, if its members needed their latecomers | The dropped count. The entry waits, and only the rerun depends on who has come back | `TestTheLastRunWaitsPastTheClosingTimeForThoseWhoWereCutOff` |
| The last run went ahead as soon as a bare floor waited. They could not start until the office was calm, and one cheat then stranded them | They must be a reserve, unless they start at once | `line/testdata/reserve.txt` |
| A question with a later close emptied its line in a blackout, since the forecast took those who were back for a rush | No run empties a line until a blackout is made up | `TestNoRunEmptiesTheLineWhileVotersAreOnTheirWayBack` |

**The harness was wrong twice.** Its outage dropped frames from a connection that then went on, which no stream does; such a connection is now dead. And it took any join before the closing time for a trace of an outage, even that of a voter who got in at once.

**What did not work.** Counting latecomers' lost connections saved nobody, since their batch cannot be run again. A lull that counted for its whole way back let three liars point at a quiet afternoon, which two existing tests caught. It now counts for 4.2 s.

**Cost.** Three voters who each took 1.5 s to get in after a pause in arrivals put off the final batch by a way back.

**What is left** is *rare-closes-strand*, in [limits.md](../limits.md).
