# Two copies, and no shortcut past the reading

Release 0.9.0 lost ballots with receipts in eight ways. Most came from three shortcuts: an entry counted at one keeper office, and both a first start and an orderly stop spared the reading.
This entry supersedes those parts of [keepers](keepers.md). The aim is that an office and any one keeper office may lose everything together.

## The rules

1. Nothing counts until majorities of two keeper offices have it.
2. A majority that starts always reads its keepers, and so does the election after it. Any other election needs majorities of all keeper offices but one.
3. For an office that knows of its loss, a keeper without entries is no evidence.

| Exception | Why | What a loss then takes |
| --- | --- | --- |
| An office with two keepers goes on with one after 3 s of silence | Otherwise one town's failure takes the vote from its only neighbour | Faults in all three offices. In a federation of two it takes both |
| The officials' order can leave one keeper | Keepers can be gone for good | The loss of the office and of that keeper |
| A log of 0.7.0 or earlier, which has no list, skips one silent keeper of three or four | The kept sets of those releases have a keeper that never ran, and did not open without this | The loss of the office and of a keeper, a second keeper silent, and a third that has got no list since the upgrade |

## Where an office now waits

| Case | Until |
| --- | --- |
| Only one of three or four keepers answers | A second is back, or the leader has an order. One order is enough |
| A first start, or one after an orderly stop, with a dark keeper that is not left out | It is back, or all replicas have an order for each such keeper |
| A failover while two of four keepers are dark and not left out | One is back, or there is an order |
| One of two keepers falls silent | 3 s have passed |
| Two replicas restart beside a third that runs on, and a keeper fails between their start and their election | It is back, or there is an order |
| The second copy can only go to a keeper that is being refilled, and was never left out | The refill is over |
| The office has lost its disks, and a keeper has no entry | An old disk of that keeper is back, or there is an order |
| Two empty disks, while no keeper has an entry | The third replica answers |

The scenarios `all-relays-dead` and `long-line-failover` kill three of a town's four keepers for good. They now give that order, with the same load, seeds and limits. Without it they serve 85% and 2% of the voters, and reach no total.

## What failed

- With two copies always required, one office of three that was down stopped both others.
- The list alone cannot excuse a silent keeper. A leader proposes one only once its first entry has counted, so a failover would stall. The rule therefore spares that keeper as soon as a list could.
- A keeper used to be taken back once it held the leader's claim. With two copies the office would then wait for its whole refill, so it must first hold the last list.

## What it costs

Each entry takes six keepers' syncs in place of three, and waits for the second quickest keeper office. A thin line carries it twice: the simulated rush of 20 entries takes 130 s, where 78 s were allowed before.

## Waits that stay

| Wait | Why it cannot end by itself |
| --- | --- |
| A start with one dark keeper (*restart-waits-for-witness-office*) | The office sees just what it would if it had been restored with one keeper, and the dark one had the second copy. To go on would lose that entry |
| A keeper that was left out is back, and another has gone (*returned-witness-office-is-not-counted*) | A start from a disk with that list skips the one that is back, so its copy cannot be the second. 0.9.0 went on here with one copy. An order for the keeper that has gone ends the wait. Never skipping a keeper would end it too, but every start would then wait for one that has long been dead |
| The second quickest of three or four keepers is on a [thin line](bugs/thin-keeper-stops-a-fast-town.md) (*slow-keeper-delays-an-entry*) | The second copy must cross that line. An order gives it up |

### Overlapping outages

An office A has keepers B, C and T, and has left B out. Two runs end alike:

1. All lose their power at some moment. A, C and T start again, and B stays dead.
2. At that moment C fails, and A and T are backed up. B comes back, and A saves a ballot at B and T. Then B fails, A and T are restored, and C starts.

The machines that answer have the same bytes, and all are new processes. So A waits in the first run, or saves nothing in the second, or loses that ballot. 0.9.0 loses it.
The first way was built: a left-out keeper gave the second copy, and a start skipped it only on the word of keepers that had not restarted. The stall was gone, also on real processes, and 300 joint losses lost nothing.
But a federation with one dead town then needed orders after every power cut or upgrade. Two more simulations stalled, and so did the kept disks of earlier releases. That takes fewer faults than the overlap, and does not end by itself, so it was taken out again.
