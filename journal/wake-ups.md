# Waking less

## The problem

In `rush.json` all servers took 6.3 to 6.7 ms for a voter, which was 0.88 of what 0.8.0 took. The aim was 0.6. **It was missed: they now take about 0.72.**

The figures here are of one in fourteen of that scenario's towns, each at its own rate: 39 replicas and 200 voters a second. Two builds ran at once on six cores of a busy virtual machine, and were measured for 15 to 30 s.
Each pair is one run. Pairs cannot be compared with each other, and a difference under 3% may be noise.

| For one voter | 0.8.0 | 69f23adb | Now | Floor, by estimate |
| --- | --- | --- | --- | --- |
| Wake-ups of Go's monitor thread | 49 | 32 | 6 | 0 |
| Other wake-ups | 31 | 28 | 19 | 9: five for the voter's own packets, and the rest for entries and beats |
| Writes to sockets and files | 20 | 18 | 16 | 8 |
| Packets | 48 | 47 | 43 | 36 |
| CPU without AVX-512 IFMA, in one pair | 7.4 ms | | 5.5 ms | 2.5 ms, if caches were warm |

A small office is asleep between any two events, so all that it does starts from cold caches. A message between replicas costs about 200 µs in all, and a timer about 120. So the count of events decides, and hardly what each does.
An idle replica took 1.95 ms a second in 0.8.0 and 1.40 at 69f23adb, and takes 1.11 now. It wakes 29, 13 and 8 times.

## What each change gains

| Change | CPU for a voter, ms | Besides |
| --- | --- | --- |
| A briefing reads the status without calling other servers | 6.83 to 6.51 | Two messages fewer. Each door had pinged its peers, relays, holders and keepers every second, as for a monitor |
| Each sleep of a replica with one processor may end 1 ms late | 5.84 to 5.26 | 59 wake-ups to 40 |
| The news of a commit gets no answer, a keeper's word that a piece has come rides on its answer, and a brisk leader beats 8 times a second and not 10 | Not timed by itself | Two messages fewer for an entry, and one for each keeper that is sent it. A follower still waits 0.4 s, so it bears a stall of 275 ms where it bore 300 |
| A turn without news for Raft leaves it alone | 5.46 to 5.30 | |
| Only the monitor thread's sleeps end late, by 5 ms, and a replica keeps to one processor up to two thirds of a core | 5.27 to 5.40, so no gain showed | 42 wake-ups to 31, and timers are punctual again. In other runs the monitor's own time fell from 0.44 to 0.23 ms |
| The program is mapped in huge pages, and a pulse asks the kernel only about links in use | 5.03 to 4.68 | The pages alone gave 4.88 to 4.72. All replicas of a machine share them, but each counts 24 MB of them as resident |
| A calm replica's timers are the kernel's | 34.4 to 32.3, in villages | 339 wake-ups to 277 |
| A replica with one processor takes a second during long jobs | 4.83 to 4.91; 4.80 to 4.80 | The median service fell from 0.633 to 0.615 s, and from 0.559 to 0.540 |

With all of them, on three cores, `checks/shared` served 98.9% of those who came against 95.5% at 69f23adb, and `checks/shared-standstill` 95.1% against 61.7%. Each is one pair.

### The monitor thread

After each ordinary system call it wakes every 20 µs for as long as anything runs. Earlier releases [avoided such calls one by one](transport.md#letting-the-runtime-sleep), which cannot work for a sync.
The kernel's *timer slack* slows the thread whatever wakes it. But it then takes up to 10 ms to hand on a processor whose thread waits for the disk. So the slack ends while a replica is busy, or while such waits could take a quarter of its time.

| How to set another thread's slack | Verdict |
| --- | --- |
| `syscall.AllThreadsSyscall` | It needs no privilege, and we had it at first. It stops the process until every thread has answered, and one in a hung sync never does. We found that by reading. Nor does it work in a program that links the C library |
| Start the program again, so that the thread inherits it | It could never be undone |
| `/proc/TID/timerslack_ns` | Taken. It needs `CAP_SYS_NICE`. All figures here had that |

### A turn that is skipped

Anything that calls the replica marks it as unsettled. The end of an examination did not, so an entry could wait for the next heartbeat. `TestCutsAndKillsEndInQuickElections` showed that in 5 seeds of 4,000. The replica's tests now check after every turn that no work is left over.

## Keepers under load

At the close of `wide.json`, on one disk, keepers made five times as many syncs as the offices' own logs. A leader waited at most 1 s for its quorum, and asked all twelve once any took 1.5 s. After 3 s it left some out, and later took them back, with two entries each time.
All those limits now stretch to twice the time of the quickest keeper office, or of the leader's own last write, and to 10 s at most. A keeper that fails among quick ones is noticed as soon as before.
In the simulator, with every write at 0.8 to 2.5 s, an entry took 19.1 syncs and takes 9.2. Forty entries brought twelve lists, and now bring none.

## What failed

| Tried | Result |
| --- | --- |
| A follower moves its timer at each message, and stops that of a write which has ended (1e3e5093) | 32.3 against 32.4 ms in villages. To set a timer costs about as much as the wake-ups that it saves |
| The goroutine that ends a turn writes small messages itself, and an enquiry takes its own turn | 5.45 against 5.47 ms. On one processor a hand-over is cheap. It was a patch of three lines that could block, and was not committed |
| A calm replica collects every 20 s in place of 10 | 5.24 against 5.24 ms, for 4 MB more. The new pages cost what the collections did |

We had guessed that the pings were half of all messages between replicas. They were about a third.

## What is left

| Of about 5.3 ms | ms | Why it stays |
| --- | --- | --- |
| Ballots, shuffles and mixes, without IFMA | 1.25 | Each replica checks for itself. With IFMA it is 0.5 |
| A browser's handshake, with its accept and close | 1.1 | It is Go's own, and [we keep ML-KEM](voter-cost.md) |
| Seven frames to the voter, and those from it | 0.5 | Over two of them are beats to a voter who waits |
| Writes and syncs, of which there are 0.7 | 0.35 | A file that grows also syncs its size. Files that are filled ahead might save a third, but a torn end would have to be told from their zeros |
| The rehearsal's simulated distance, which runs in the replicas | 0.4 | No real replica has it |

`BenchmarkEntry` counts an entry's messages, turns and syncs. At 69f23adb one took 15 messages and 6.2 syncs in a busy office, and 19 and 8.1 with a replica down. The floor with all replicas is 12 and 6.
With a replica down, a third of that benchmark is checking signatures. Batches would save under a fiftieth of what a real entry costs, by estimate, and were not built.

In 36 villages with a voter each 1.2 s, a voter costs about 30 ms and 59 messages. Only 16 of those are for its entry. Brisk beats and heartbeats are 24, and 16 are the calls by which a leader near last call finds out that it is cut off.
Fewer of either would have a failure noticed later. A keeper there syncs about once a second, so sharing syncs among its offices would gain nothing.
