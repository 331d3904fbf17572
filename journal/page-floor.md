# The page from Cast to "saved"

Superseded in part: the join and the answer [now wait for the disk](bugs/answer-before-wallet.md).

## The problem

The slowest phone of a hundred sets its batch's pace, and a slow phone takes six times as long as a desktop. With one round, a page that did everything after Cast would take about 65 ms for its join alone.
Rough patches had put the floors at 2.8 ms for the join, 7.9 for the answer and 10 for the receipts.

## The method

`BenchmarkRush` starts a rehearsal with one office, two questions and 300 voters a second, and has real Chromiums vote in it over the same round trip of 100 ms. Each is new, and its voter stays one second
at each screen. The old benchmark had a batch of 25, and its test looked at the page every 20 ms while that voted.

## What each change gains by itself

Each row is commit 921cac0 with one thing taken out, on 32 cores of an AMD EPYC with nothing else. The figures are in ms, and are the medians of three runs of six or seven votes. Four variants ran at once, and the
whole page beside one other run.

| | join | answer | receipts |
| --- | --- | --- | --- |
| the whole page | 3.0, 3.2, 3.1 | 11.2, 10.0, 7.2 | 9.0, 10.9, 8.5 |
| without drafts made before Cast | 68, 64, 67 | 14.3, 14.5, 9.5 | 9.8, 8.2, 9.6 |
| without WebCrypto | 3.6, 3.2, 3.0 | 20.1, 19.9, 16.9 | 8.5, 8.3, 10.3 |
| without the dry runs | 9.7, 9.0, 10.1 | 17.0, 17.1, 13.5 | 16.3, 16.7, 13.9 |
| without holding the collector back | 3.4, 3.4, 2.9 | 10.4, 8.5, 8.9 | 11.8, 8.3, 8.5 |

- **Drafts** are made in slices of one step, as soon as the keys have come, and a ballot at each tick. A worker was not tried. The longest step, an encryption, takes 7 to 11 ms, and a worker would need a second copy of
  the client or a message for every frame.
- **WebCrypto** does the 24 key agreements and their pads. page.md had declined it because the shuffle is not asynchronous. That was wrong: a goroutine can wait for a promise, so `shuffle.Engine` is two plain methods.
- **The dry run** is a whole vote with an office that the client plays itself, under a copy of the manifest with another hash. A browser compiles each function at its first call, and Go's functions are large. The first
  version called `voter.Vote` alone, and left the join at 7 ms and the receipts at 15 to 21 on a loaded machine. A profile showed the rest in the page's own entry, so the dry run now goes through that.
- **Holding the collector back** gained nothing that shows, and is gone.
- **The join leaves before the disk is touched,** from the wallet as it was read at the code. 0.6.0 had tried that and gone back, since a reload then lost the choices. That window of a few ms is now accepted: a join spends nothing,
  and the page says that a vote waits for its code. Only the answer waits for the disk, and it is refused if another tab has changed the wallet. This was not timed by itself. Nor were smaller things: the wordings are kept, and
  the browser's date formats are loaded early.

## Against the simulated browser

| Cast to "saved", median in ms | the real page | simulated |
| --- | --- | --- |
| at full speed | 491, 493, 597 | 530, 522, 520 |
| slowed sixfold | 617, 709, 562 | 641, 636, 641 |

Most of the spread is where a voter falls in the filling of its batch, with so few votes. Slowed sixfold, the steps took 11 to 20, 32 to 45 and 32 to 47 ms, which is less than six times the desktop's. The simulated browser takes 4, 10
and 9 ms times its slowdown, so its slow phones are the slower. It is charged 110 ms for the keys and the dry runs and 40 for each draft, if its 5 s were too few.

Scripts run for 0.25 s between the code and Cast, or 1.1 s when slowed, and the short join shows that a quick voter found them done. The longest stretch in which the page took no input was 24 to 26 ms, or 146 to 195 when slowed. That
includes drawing a screen.

Chromium's throttle slows only the page's thread, and this machine's disk is quick. No real phone was measured.

## A voter who is early

A rehearsal's first voters enter their codes before the opening. The page told such a voter to come back, and so had prepared nothing. It now lets a voter choose in the last 30 s before the whole vote opens.
