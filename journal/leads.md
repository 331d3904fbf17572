# Leads that nobody has followed up

Models that had not written the code met these while they tried the latest fixes. Each was seen once or only read, so none is yet a known bug.

**Results**

- A failed town that returns within its overtime, and is withdrawn for a later question, also voided an earlier one whose total was already out. This was seen once, and not after the hard stop.
- A certificate that was made before any log knew of a withdrawal stands, with that town's paper counted. The monitor then urges `certify`, which is refused.

**After an accepted loss**

- In one vote with two losses the first batch did not count. The surviving keeper had probably lagged, since a run with a longer wait counted it.
- `voted` says "has voted" of a resident whose ballot was given up, although a desk accepts her card.

**Stalls**

- `list` took 25 and 45 s while the leader was silent and a follower had no route to it.
- A single read of the paper total or of the final orders still moves the lead for such a follower.
- A leader that officials cannot use says `ok`. Only the stranded follower names the cause.
- No storm on real processes has had restarts beside broken routes.
- A stale audit holds a city's allowance of memory at a holder for ten minutes.

**The close**

- `scenarios/rush.json --seed 110501` gave one town a false `cut-short` in [one of three runs](audited-closing.md#what-it-costs) on a quiet machine, and so did a run on 37 machines. Neither was traced. It may be *lost-goodbyes-pass-for-a-blackout*.
- [A calm town's script](scripts/finds/voters-lost-goodbye-holds-a-calm-town) fails again. All its voters share one address, so no answer to a ring counts.
- `simulation.TestLongOutages` passes only because it tells the doors of their proxy. Without that, seeds 24, 49 and 107 lose five to eight voters with no mark.

**Operators**

- An inventory that changes after the last `deploy keys` is not held against the waiver for shared providers, and `amend request --operator` does not know a holder's providers.

The rule for [a leader that is short of cores](leader-short-of-cores.md#what-is-left) has three more.
