# The office believed the wrong voters about an outage

**Found by** `TestRandomClose`, in a sweep of 3,308 new seeds that a model ran.

An office hears no voter for a while, and newcomers then say that they were kept out. It took their word past the closing time if three said so, and fewer than three were in line. That erred both ways.

| seed | how it showed | cause | fix |
| --- | --- | --- | --- |
| 502406 | With no outage, 36 liars voted after the closing time | One voter had been connected for all 17 s, and that counted as an empty line | Any connection that lives limits the lull to 4.5 s |
| 501419 | The same, with 23 | The third newcomer wanted only a later question, whose last call was still to come. The time was made up in all | The lull must have begun before the last call of every open question |
| 501984 | 261 punctual voters were in no count | Only two were back by the closing time | After last call it is enough that they outnumber the line |
| 501917 | 25 were refused as unheard | Three were in line, so the word of 45 did not hold | The same |

To ask for three at an empty office had protected no count: a late ballot needs a batch, and so some 30 liars anyway. With one enough, a latecomer on a slow line would have passed for one who was kept out, so its second join is now allowed for.

**Cost.** One voter who took 1.5 s to reach an empty office after last call puts off its close by a way back. One or two in line on another network now hide a long outage, as three did; whoever is back only after the closing time is then listed, and not served.

**What is left.** With nobody in line, an outage and a liar give the office the same bytes. The oracle asks it to serve in one case and refuse in the other, so some seeds must fail. `TestLiarsCannotFeignAnOutageAtAnEmptyOffice` is marked for that.

**Tests.** `line/testdata/kept_out.txt`.
