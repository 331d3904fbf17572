# A voter on a thin line never gets the receipts of her saved ballots (rank 2)

**Promise.** C9 (32 kbit/s "is served"), S2, V3 and SD2. No fault is needed.

**Steps.** A town has 16 questions and the default batch of 100. A voter whose line receives 32 kbit/s runs `vote`, and is shuffled with about 95 neighbours.

**Got.** The run counts, and `voted` says "has voted". She sees "no answer. Still trying" and "the office's leader has said nothing for a long time" at each door in turn, and after 100 to 130 s has no receipt and no check code. `--timeout` gives "not known yet". Each try fetches the same frame from its start. The office is healthy, and her neighbours were saved in seconds.

| Client | Questions | Result |
| --- | --- | --- |
| `vote` | 16 | Stuck, 3 of 3 (the default of the script) |
| `vote`, at 64 kbit/s | 32 | Stuck, 1 of 1 |
| `vote` | 12 | Receipts after three failed doors, 1 of 1 |
| The page (`PAGE=1`) | 16, 12 | Stuck, 1 of 1 each. It says "Your vote is not saved yet", and the vote is saved |
| The page | 8 | Passed once. Whether she was in a full batch was not checked |
| `CONTROL=1` (10 Mbit/s) | 16 | Passed, 2 of 2 |

`QUESTIONS` and `KBIT` change the case. The script needs `tc` with `tbf`.

**Cause (read).** A run's receipts are one frame with 32 bytes for each ballot of the batch: 50 kB, or 13 s on that line. `Session.hear` in voter/session.go hears only whole frames. It allows `MostSilence` (3 s), or at most `DialLimit` after a long search, and `newsBy` allows `Forgotten` (10 s). `lodge` and the keys add their size at `ThinnestLine`, and the receipts do not. The doors that she left go on sending into the same line.

**Fix to try.** While a run is unsettled, add the largest receipts' time at `ThinnestLine` to both deadlines, or send the bundle in pieces that count as news. See also [the check](../clients-check-times-out-on-a-thin-line/README.md).
