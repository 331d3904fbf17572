# Known faults that were read again, and left

**Found by** models that had not written the code. Nothing was built for these, so they cost nothing.

| Fault | Why it stays |
| --- | --- |
| Voters who cannot shuffle may lodge without a bound, so a total can follow the hard stop (*lodgers-delay-the-total*) | The only bound would refuse a punctual voter whom the office has time to save. A late total is the lesser harm. The marked `TestVotersWhoCannotShuffleLeaveLittleToMix` finds 48 batches waiting, and does not time them |
| If all stays turn long, an office with room drops dials until its next trial (*long-stays-shut-the-gate*) | Until it tries a wider window, that looks just like a full link. In the marked `TestStaysThatSuddenlyBecomeLongKeepNobodyOut`, the gate's model drops a third of the dials of the first 30 s |
| A waiting tab holds its code, and a closed tab's pad stays for an hour (*code-in-waiting-browser*) | What votes with nobody at it can be used by the next person. A closed tab runs nothing that could erase its pad, and the pad is what finishes the vote when the page is opened again |
| A lying door holds a voter for half a minute (*door-delays-its-voters*) | An honest door's confirmation can take 18 s, so no shorter wait tells the two apart. A second door for each voter would double the packets, which [are what is short](gate-outlasts-a-failover.md). With the default last call, a punctual voter has ten minutes |
| `--code`, `--refuse-notices` and `--abandon` can do harm | Each is off unless it is typed. Released guides use the first, and the others are the only way to destroy secrets after a break-in or a lost office |
| A rehearsal's keys are public, and `demo` carries its voters | Neither serves a real roll |

## Failures that came only now and then

`checks/shared` had been given the machine to itself, and its voters a share of the cores. `checks/shared-contended` has neither, as in 0.8.0. It served everybody on four cores of a machine that was running all other tests too. `maintenance.json` passed there at its first 150 voters a second.

We did not trace the runs in which `stale-line-note` served half, or in which starved voters got no receipts. With two overloads on four shared cores, whose voters lagged by 13 s, small towns left punctual voters unserved although there was time to lodge: six before the brake, and one with it.
