# A CI that says all that is wrong, in one run

Three of five runs had failed, each at its first failing step and up to half an hour in. No step is tried twice, since each of those failures showed a real fault.

| Change | Reason |
| --- | --- |
| The page's client is checked first | One comment in any of 18 packages makes it stale |
| A failing step stops no other, and the end lists each with its time | One run now shows every failure |
| Four lanes of long tests, on cores of their own | They ran in turn, and most use fewer than eight cores |
| Simulations lower their priority | `go test ./...` ran Chromium beside storms |

Disjoint cores within `go test` were the other option for the last. Half of the machine would then idle whenever either kind had finished. A simulation loses nothing by waiting, so a priority protects the tests in real time at no cost.

The client stays committed, since `go install` needs it.

The first full run took 1,674 s on 32 cores, against 1,942 s before, with three more scenarios and the sweeps of lodging added. The longest lane took 558 s, of 1,689 s for all four, and the scenarios 864 s. It showed two unrelated failures at once.

## Two tests with one port

Two tests of the guides once failed together, since six ports that they had been given were taken before their replicas started. All tests of that package counted upwards from one random port, which we thought was enough.
But a marked test runs in a process of its own, which drew its own start. By our estimate the two ranges met in one run of ten. We did not see who held the ports, and know of no other user of that range.
A test now holds the UDP port of the same number until its process ends, so the kernel keeps the reservation for all processes. No assertion changed.

## A tap that missed, and a race in a stand-in

The next full run had two other failures, both of tests that had passed twice.

- A browser test tapped a button on the first screen, and nothing happened. It takes the button's place and then taps there, and the page changes its height when the client arrives. We infer that the tap missed, and did not reproduce it. For a while such a tap was aimed again. Now [the page keeps still](bugs/page-moves-under-a-finger.md), and the tests tap once.
- The stand-in for an office in `publictest` gave out its own slice of slots, which a test changed while an abandoned request was still encoding it. It now gives a copy, as a real parent does.

## An attempt at 15 minutes

The run took 27 minutes, because its three phases ran in turn and most scenarios sat idle on reserved cores. The aim was 15, with every check kept. **We did not reach it.** The layout that we kept took 1,839 s in one run on the machine below, while that was otherwise nearly idle: 38 s for the planted bugs, 818 s for the lanes side by side, and 980 s for the heavy scenarios. The old layout was not timed on that machine. The second verifier ran alone for the last 268 s of the lanes, since it waits for `go test`, so it should start sooner.

### What the work costs

These CPU times are from one full run on 32 cores of a Xeon at 2.8 GHz. Other builds and simulations competed with that run, so its wall times are too long, and we leave them out.

| Step | CPU seconds |
| --- | --- |
| The 39 scenarios other than the overloads, `wipes` and `shared*` | 3,903 |
| Random closes, also in the dark, and changes of mind | 3,485 |
| `overload-32`; `surge-across-close`; `overload-at-close` | 3,111; 2,075; 779 |
| The tests of `simulation`, `unlinkability` and `replica` | 2,556 |
| Storms, the sweep of unlinkability, and the model | 2,504 |
| The race detector | 2,133 |
| All other Go tests | 1,428 |
| Planted bugs | 1,213 |
| The second verifier | 1,160 |
| Browsers | 709 |
| Linters, types and the page's client | 552 |

That is 25,600 CPU seconds without six of the scenarios, and 15 minutes of 32 cores are 28,800. So that aim needs every core busy for nearly the whole run, which tests in real time do not survive. We had guessed 20,000 from samples.

### Options

| Option | Result |
| --- | --- |
| Two scenarios on each core | With two cores each, `checks/churn` served 87% and `checks/close3` 97%, against a floor of 98%. Alone on four cores both served over 99%. We had taken them for light from their averages, but they use 3 to 3.7 cores while voters come, and about one afterwards. The scenarios of up to four cores all passed in pairs |
| A scenario passes its cores on once its voters have gone, and small ones share | The model gave 15 minutes. In the full run 38 of 39 passed, and `long-line-failover` collapsed. The competing work may have been the cause, but a failed run costs more than the minutes saved. [The patch](ci-shared-cores.patch) has the scheduler |
| **Kept:** every scenario has its own cores, and only those of up to four cores run beside other work | Planted bugs take about a minute, the lanes side by side about ten, and the heavy scenarios twelve to twenty. `overload-32` alone took 268 s, since it had to set up twice, and `surge-across-close` 286 s |
| A second machine for the heavy scenarios | It would halve the time at no risk. There is none |

The longest lane beside the others is the race detector, where the tests of `voter` use one core for up to 635 s.

### What to know before changing it

- Simulations and linters run under `SCHED_IDLE`, and may get no CPU for a long time: one trivial step waited 38 s on full cores. So nothing with a limit in real time may be in those lanes. A planted bug must show within three minutes, and therefore has a lane of its own.
- With autogroup, Linux shares a core between sessions first. An idle task gives way only within its own session, so idle jobs in another terminal still slow CI.
- In the full run two overloads failed, at a CPU pressure of 55 to 61% and with 12 s of steal time a core. Nothing else of CI ran then. We did not establish the cause. Both passed in the later run on an idle machine, and in three runs each on another, as they did on 0.10.0.
- On 9e0c78a9, `overload-32` served 41% against its floor of 60%, while the host stole 46 s from each core and the simulated voters lagged by 1.5 s. On a quiet host that commit served 95, 92 and 87%, in turn with 82, 89 and 85% for 8f02eadc. So a busy host can still fail a run.
- Lanes write to `dist/` while others look for packages, so `go.mod` ignores that directory.

### Two cores

`LONG_TESTS=1` adds the longest tests and most seeds, and CI sets it. The guides' tests took 889 s in all, of which five that wait for a close took about 350, and each of them linked the program anew.
Even with a tenth of the seeds the simulations took 569 s on two cores, since they are hundreds of tests of a few seconds each. On fewer than four cores only 162 of those 557 now run.

The first time that the whole command ran on two cores, it failed: `cmd/referendum` and the page's tests each ran into the limit of ten minutes. The former used three CPU-minutes in nine, since many of its tests wait half a minute for a real close, and only two run at once.
So 26 more of them are now long tests, and a machine with room for one browser runs a third of the browser's votes. CI still runs them all.
The whole command then passed on two cores in 872 s, in one run at 6d648fea. Its slowest package took 190 s.

### Tests that share cores

A run on another machine failed `TestTown` and the test of every fault, whose voters lagged by 2.8 and 1.0 s. In 0.10.0 the first had all 32 cores and the second a lane of its own, and the new layout had put both beside every other package on eight. The rehearsal's tests now follow the others, alone on those eight.

`stale-line-note` may leave a fifth of its voters unserved. The rehearsal calls such a run void if its cores were over 90% busy, and the lanes that take idle time make them so. One run with 82% served failed in that way. So a scenario whose floor is under 95% no longer counts as light. No limit changed in either case.

### A run on a busy machine, at e915b6ae

Other work took 43 to 60% of the machine during this run, and the host stole 10 to 22%.

| What failed | Cause |
| --- | --- |
| `checks/wipes` served 95.5%, against a floor of 98% | We put it down to the other work, since the scenario can use up its cores |
| `TestPaper` | [A bug](bugs/paper-return-dated-by-the-wrong-clock.md) |
| `compat.TestKeep` found no blame | Its jammer must be in a run to be blamed. The log has no jammed run, the jammer's ballot was counted, and the voting took the whole minute of the patience in place of 3 s. So we infer that the jammer and at least one other voter missed the run, at a load of 150, and lodged their ballots afterwards. That is right for the office, and the test does not allow for it. The test is unchanged, and can fail in this way again |

`overload-32` passed with 63.5%, close to its floor of 60%. So we ran it in turn with 0.11.0, on a machine that did nothing else.

| Commit | Served, with the seconds that the host stole from all cores together |
| --- | --- |
| 0.11.0 | 64.0% (330 s), 78.9% (21 s), 86.2% (6 s) |
| e915b6ae | 80.1% (38 s), 67.8% (95 s), 80.9% (20 s) |

The share follows the stolen time on both commits, and at the same stolen time they are within two points. Three runs each cannot show a smaller difference.

## Three heavy scenarios that failed for the machine's sake

| Scenario | What happened | How we know |
| --- | --- | --- |
| `overload-32` and `surge-across-close` gave no total | Files from other work had filled the disk, so keepers took no more copies | Their logs say so, and under 1 GB was free |
| `checks/shared` served 82% | The virtual machine stood still for 75 s, and its clock then leapt past the hard stop | The report's note of the clock, and the kernel's log |
| `overload-32` served 27%, three minutes later | The machine was much slower just after that stop. The kernel took twice as much time as computing did | Run in turn a few minutes later, 63bc5baf served 64% and a600f20a 71%. Before the stop, 282125b6 had served 100% |

The cause of the last is inferred. That scenario's floor is 60%, so a slow host can fail it with any build.
