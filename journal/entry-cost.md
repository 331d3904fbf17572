# Winning back what 0.8.0 added to an entry

**Problem.** In a third of `rush.json`, servers took 7.4 ms a voter with 0.8.0, against 4.4 to 4.8 ms with 0.7.0. A model found by counting and profiles that 0.8.0 wrote ten times as many entries, nearly all of them roll calls. Twelve witnesses checked and synced a note of each.

**Method.** Each change was put on 0.8.0 with those above it, and ran beside the build before it, on the same four cores of a busy virtual machine. The load was 39 replicas and 120 voters a second. Each figure is of one run, so trust the counts over the times.

| Change | Servers' CPU a voter | Wake-ups a voter | Besides |
| --- | --- | --- | --- |
| Before last call, a routine roll call waits for the next entry's note, and starts no brisk beats | 8.07 to 7.27 ms | 110 to 93 | Synced notes a voter fall from 1.40 to 0.37 |
| A turn skips the witnesses' rules when it cannot have changed their result, and counts witnesses in one pass | 6.58 to 6.49 ms, which may be noise | 84 to 83 | See below |
| Links that this replica has dialled, and its questions to the kernel about any link, do not wake Go's monitor thread | 6.45 to 6.20 ms | 85 to 79 | An idle replica takes 1.6 ms a second in place of 2.4, and wakes 12 times in place of 28 |

In the first pair the host stole much of the cores, and the median was worse with the change, 1.58 s against 0.91. On ten cores and the larger load it had been better, 0.55 s against 0.67 and 0.78, with 14% less CPU.

The second change has two parts, which `go test ./internal/node/replica -run XXX -bench .` measures. These are the ranges of three runs.

| | A turn that is not the replica's | An entry, without disks and network |
| --- | --- | --- |
| Before | 4.1 to 4.9 µs | 770 to 830 µs |
| One pass | 1.7 to 2.2 µs | 640 to 680 µs |
| And the skip | 0.4 to 0.5 µs | 530 to 680 µs |

**What the first one costs.** Followers still sync a roll call at once, so a failover keeps it. But an office whose last 3 s had only roll calls replaces a silent leader after 1.5 s, and not 0.4 s.

**What failed.** As first written, it kept a restarted follower from being ready for up to 10 s, since that must apply all that it has copied. A follower's probe now ends the wait.
We also tried three builds side by side at 200 voters a second, which was too much for four cores: none served its voters.

**What is left.** The three come to about 14%, and 0.7.0's cost is 38% below 0.8.0's. Followers still sync and sign each roll call, and every note goes to all witness offices at once, although the first to answer is enough.
