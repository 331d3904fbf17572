# Rehearsing with lodging

## How the checker knows a lodged ballot

A lodged receipt names a credential and no token, so by itself it cannot show that the voter's own ballot was counted. The history therefore has each lodgement's token and choice, which only the voter knows.
The checker looks for that token in the very batch that mixed the receipt's position, and adds the choices up against the seal. It does not encrypt the ballot again: the audit has checked its proof, which only the token's owner can make.

Simulated voters stay while they are held, since "held" must stop no clock. Real ones leave, so `leave_s` is reported too, and impatient voters do leave.

## What changed in the scenarios

These are single runs on a busy machine, most on fewer cores than CI gives them.

| scenario | floor before | served | shuffled jointly |
| --- | --- | --- | --- |
| `all-relays-dead` | 35% | 100% | 38% |
| `long-line-failover` | 0% | 100% | 2% |
| `stale-line-note` | 60% | 98% | 35% |
| `ticket-holders-miss-the-close` | 94% | 100% | 0% |
| `relay-restart-slow-links` | 95% | 100% | 92% |
| `shared`; with a standstill | 95% | 100%; 100% | 43%; 36% |
| the built-in town | | 100% | 88% |

Lodging everybody would pass every floor of service, so each busy scenario also has a floor for the joint share, at about half of what we saw.
The four overloads ran once on their own cores, at 0599ebc0, and 88 to 100% shuffled jointly. `checks/overload` needs its 12, and had collapsed on seven.

In `ticket-holders-miss-the-close` all now lodge before the office is cut off. Its sibling `line-misses-the-close` cuts it off while they wait for a large batch.
We expected the same of `relay-restart-slow-links`, wrongly: its relays are back so soon that runs still meet every restart.

## What the runs found

- **A wrong rule of ours.** We kept the rule that a voter who began after last call is never told *stranded*, and three scenarios failed. Such a voter may lodge until the closing time, and is then truly stranded with a hamlet's pool. The rule now allows that only if they lodged and the log lists them.
- **A fault of the client.** A voter who stayed while held, and whose other question was not yet open, asked for that one only at the close, and was told *unheard*. `checks/calm` showed it. The client now asks when the question opens.
- **A fault of the close.** In four of the first five runs `checks/impatient` failed. In those that we read, a town waited until its hard stop and called all 5,543 non-voters uncounted. Its voters had been cut off for 6 s, about 40 had given up meanwhile, and 560 receipts went out after that.
  The impatience alone and the faults alone each passed four times. Since eb47f2b3 the unchanged scenario has passed nine runs of nine.
- **A needless *uncounted* after overload.** In that run of `overload-at-close` all 52,801 were served by 26 s, and no dial failed after 22 s. Yet the office waited until its hard stop at 54 s, and called 7,199 non-voters uncounted. We have not found the cause.
