# The last checks of 0.10.0

These ran on one machine with 32 cores, on 21f7542d unless another commit is named. No later commit changes the program.

| Check | Result |
| --- | --- |
| 30 recorded votes of real processes and clients, with 658 faults | Each of 67,198 ballots had its receipt, and every total was right. One vote failed one rule, as below. One showed *failover-forgets-last-joins* |
| The 241 scripts of [old bugs](old-bugs-again.md) of 0.7.0 and 0.9.0 | 227 pass, and two show the same open bugs. Twelve cannot set up, and their adapted copies were not run again |
| `molise.json` | Equals the ministry's figures |
| `storm.json`, on fbcbee8f | An audited total, with no violation |
| `maintenance.json`, at 150 voters a second, with this release as the other too | The same |
| `faults/overload-32` and `checks/shared` | Each passed three times running, after a pass in CI on 364fdcee |

A model that had not written the code made the checker fit this release. It had first run 97 votes on 829f7cf7, with 2,260 faults, and found no lost ballot and no wrong total. Two of those showed [a duel of devices](bugs/two-slow-devices-oust-each-other.md) and [a silent wait](bugs/cancelled-voter-waited-in-silence.md). In a third, one punctual voter was listed as not served while the cores were saturated. That was not traced to its end.

## The vote that failed a rule

A resident moved between two towns whose seals both call all non-voters uncounted. Her new town admitted her 4 s after its close. Its `list not-served` names her, and her old town's does not.

The checker expects only those who were on the roll at the close. [The manual](../docs/reference/orders.md) says that such a list has all who did not vote, and lacks those who have moved away. So the program did as it says, and she is on exactly one list. We changed neither.
