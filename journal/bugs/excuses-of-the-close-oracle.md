# The close's oracle excused more than the rules allow

**Found by** a model that had not written the code. It judged each of CI's 1,050 random closes with each excuse taken out in turn. Every excuse was still needed.

| Excuse | Seeds that needed it | Cause |
| --- | --- | --- |
| Twenty liars | 159, 283, 347, 350, 387, dark 36 | In 159 and 350 they tell of a lull. In the others they pass for stragglers |
| `cut-short` after a liar | Eleven, and three villages | The oracle said that a liar's word was refused. In most, none was: three pass for stragglers |
| A feigned outage | 142, village 159 | Liars tell an idle office of a lull |
| Lost goodbyes | Villages 7 and 400 | The doubt lasts its 100 s |
| A villager's short wait | Village 245 | A dead door explains it |

**Dark seed 36.** The outage ends at 99 s. The first voter is back before the office has entered that time as lost, and so begins a row of stragglers. That lasts until 118 s, and a second way back of 45 s follows.
It is what protocol.md says. We did not try to end the row when the outage is entered: a crowd behind a narrow link sends the same bytes, and would lose votes.

**Change.** Only tests changed. `close_excuses_test.go` has each excuse, cut down to the documented rule, and a marked test without it.

**Beyond CI's seeds.** Of villages 501 to 2,000, four fail with the old oracle too. In 892, 1262 and 1845, which have liars, the close is 0.4 to 28 s late.
In 634 a proxy fails over last call, the first voters are back 2 s after the closing time, and **15 punctual voters go unserved.** The seal says `cut-short`. All are marked, and no fix was tried.

## Bugs that got a name

| Name | Why it stays |
| --- | --- |
| *last-keeper-needs-an-order* | It is the price of [two copies](../two-copies.md) |
| *late-faults-delay-the-totals* | The shorter waits of 0.9.0 lost punctual voters, and let liars vote after a count was out |
| *line-turns-slow-under-many-runs* | Six requests shared a line that carries two in time. [A limit on every line](../limits.md) was rejected, and nothing else was tried |
| *leader-takes-a-full-share* | The brake acts before the window, and does not know who leads. No fix was tried |

[Lodgers without a bound](overload-and-options-left-as-they-are.md), and a flood that [holds an office open](flood-copies-the-roll.md), have since been marked too.
