# The independent check of the keepers

The keepers' rule had held in a model that leaves out Raft. So a model that wrote none of their code read the copy, the recovery and the quorums, and then ran votes on real processes.
Real clients recorded what they sent and got back. A checker, written from the manual, held that against the sealed logs, and counted again from what the voters chose.

## What ran

These votes ran between 69b07fd7 and 5befec43, three or four at a time on four cores.

| | |
| --- | --- |
| Votes, faults and receipts | 21; 177; 22,119 |
| Receipts lost, wrong or doubled, and totals changed | None |
| From an office's start until it worked, in 63 cases | 1.1 s in the median, and 5.7 s at most |

Whole offices were wiped, restored, set up anew with and without `--replace`, and rebuilt from a locked backup, at every level and from the rush until after the close.
Some were wiped again while they fetched, or lost two thirds of their keepers just then, or came back as a bare majority. Some had their old machines run on.
Copies were damaged or deleted, and keepers' disks filled, failed and lost unsynced writes. No copy that we searched showed a credential, a token or a ballot.
The logs were small, so a fetch was over in moments, and a fault that was aimed at its middle may have missed. No server lied.

## What it found

- **Plain `init` made a keeper that vouched for nothing.** Its copies were empty, and did not count as lost. So an office that was destroyed together with that keeper could have gone on without an entry. We found this by reading. Such an office now waits, as it did three times of three on real processes.
- **A wiped keeper can stay empty for 10 s.** A second loss in that time can make an office wait. That stays.
- **Short outages add up to a needless *uncounted*.** One town was down three times for about 3 s, served everybody, and still sealed 1,229 as uncounted at a hard stop 40 s after its close. The way back is counted from the first gap, since a client's pause grows with the age of its search. That stays. Nine of the 21 votes had such a seal, and in two of those faults that lasted until the hard stop did keep punctual voters out.
- **Old machines that start again can stop a new one.** It says so, and needs a restart once they are off. Nothing was lost.
- **A stall after a power cut, which an earlier check had left unexplained,** is `restart-waits-for-witness-office`. Every office lacked one replica, so no keeper office was whole. It recurs with keepers, and ends when the replicas are back.
- **Voters who left the line and returned after the seal had been told *closed*.** The same seed now passes, and two leave notices.
- **Notices from voters whom nobody had kept out.** On 75bd0e5d, 206 voters who had cast before one of their questions opened, and came back after its seal, each left a notice for it.

## The scenarios

`offices-wiped` and `offices-restored` have five closing times. So one blow is in the close of one referendum and in the rush of the others, and two scenarios do the work of sixteen.
Their offices are ordered so that none is struck after one of its keepers. Otherwise they would depend on how fast a machine refills a copy. Each took about 41 s of the servers' CPU, and passed on half of its four cores.
That order was not enough. In a later run, restarts took about 6 s, and the province was wiped before the city had a leader. The city had fetched its log, but with an empty keeper it waited for an order until the run ended.
So the loss of a whole office now waits until the earlier ones have leaders.

Four further recorded votes ran at that time, on 17026fb9, with clients that lagged by 1.4 to 6.8 s. They lost no receipt, but three broke rules of time: a latecomer voted, latecomers left notices, seven punctual voters went unserved before the hard stop, and `recover` did not end in time.
The same three seeds passed on a calmer machine. So we put it down to the lag, which was wrong: see [stalls](stalls.md).

The 3 to 19 stranded voters of `checks/` had looked like a fault. In the two scenarios that we looked at, all were in the hamlet of 60, of whom fewer than the floor come. The report now names such pools.

Two older scenarios each failed once, on cores that other runs shared. We changed neither.

| scenario | what happened |
| --- | --- |
| `stale-line-note` | Its faults wait up to 5 s for a leader, so their order differs from run to run, and they can slide over the hard stop. It served 50% on one core, and then 96, 98 and 98%. Before the keepers, e81d3554 served 78 and 80%, against a floor of 80% |
| `dead-plus-restart` | Everybody was served, but the city had not sealed 6 s after its close, and was recorded as failed. We did not find why. Alone on two cores its total took 0.8 s |
