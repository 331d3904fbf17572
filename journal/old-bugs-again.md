# The scripts of old bugs, run on 0.10.0

Each of these scripts showed a bug of 0.7.0, 0.8.0 or 0.9.0 on real processes. They are not in this repository. A model that had not written the fixes ran them on 829f7cf7, and traced each that did not pass. **No bug that was mended has come back.**

| Scripts of | Run | Pass as they are | Pass with another set-up | Show an open bug |
| --- | --- | --- | --- | --- |
| 0.7.0, if they pass on 0.9.0 | 88 | 80 | 8 | 0 |
| 0.8.0, if they can still run | 15 | 15 | 0 | 0 |
| 0.9.0 | 153 | 145 | 6 | 2 |

Those two are `voters-network-down-is-back` (*outage-without-a-trace*) and `known-K28-restart-waits-for-a-dark-keeper` (*restart-waits-for-witness-office*).

## Those of 0.7.0 that could not set up

The first six pass unchanged on 0.9.0, and each cause has an upgrade step in the changelog.

| Script | Cause | Its copy |
| --- | --- | --- |
| `results-hide-failure-in-archive` | **Two open bugs that are wider than in 0.9.0.** The parent restarts while a town is paused, and waits for it (*restart-waits-for-witness-office*). It also returns as a keeper just as the other towns lose that town, so they log nothing (*returned-witness-office-is-not-counted*). They are its holders, and `declare-failed` asks to have them started although they run | Officials leave the town out at all three offices. 0.9.0 needed no order |
| `09-list-paper-of-closed-question` | With one keeper of three, a town takes no cancellation | Officials leave one out |
| `known-2-restore-unnoticed` | One keeper of three gives no receipts | Two keepers have the ballots, and both are cut off at the restore |
| `two-towns-one-down-no-relay` | The silent town holds the seal until the hard stop | The seal is due 10 s after that |
| `known-A2-latecomers-after-outage` | No count is out while a town makes up its outage | The liars begin once it is out, which was 27 s after the closing time. None is served |
| `08-ready-to-open-but-takes-no-voter` | `serve` refuses an open vote of 0.6.0 | It takes that refusal, and asks the same of `check` and `monitor` |
| `receipts-not-in-wallet` | Its voter is held and leaves. On busy cores each release failed to set up in two runs of three | She stays |
| `second-address-never-tried` | It gives its own name server 1 s to start, which took 0.7 to 1.2 s on busy cores | It waits for that server |

## Those of 0.9.0 that could not set up

The copies of the first five still show their bugs on 0.9.0. The last was not run there.

| Script | Cause | Its copy |
| --- | --- | --- |
| `left-out-keeper-undoes-later-ballots`, `returning-keeper-stops-its-office` | A town that reaches one keeper of three elects nobody. Nor does one that reaches two of four, until a leader has left the others out | Two of four keepers have the abandoned terms, and both are given up by order |
| `known-K3-leave-out-after-a-rebuild` | One keeper of three gives no receipts | Each receipt must be in the total, and there is none. With a second keeper there are 25, and all count |
| `sound-town-stuck-behind-empty-keeper` | A rebuilt parent waits for the keeper that it had left out | It gets that order again |
| `old-wallet-never-gets-its-receipt`, `old-vote-begins-anew-on-empty-disks` | `serve` refuses an old vote until its hard stop | The upgrade waits for that |
