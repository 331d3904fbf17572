# Scripts that show bugs on real processes

Models that had not written the code made these. They are a record, and CI does not run them. They need the harness that came with the list of the bugs of 0.11.0, which is not in this repository.

| Here | What it is |
| --- | --- |
| [finds](finds) | One folder for each bug that was found after 0.11.0. Its page has the promise, the steps and the cause, as of the commit at which it was found |
| [open.patch](open.patch) | What that harness needs for today's program: it reads manifest 7, a plurality names its blank options, and a plan gives the two waivers that its one-machine federations need |
| [fixed.patch](fixed.patch) | What the scripts of the bugs of 0.9.0 and 0.10.0 need: [the orders that an office now waits for](../two-copies-at-every-size.md#older-scripts-that-now-need-an-order) |
| [reworded-question.patch](reworded-question.patch) | What one script of 0.9.0 needs, since a correction must [state a reworded question's fate](../bugs/new-question-passed-for-a-misprint.md) |
| [false-doubles.py](false-doubles.py) | What [a comparison of all rolls](../bugs/two-towns-give-two-letters.md) would refuse. It needs no harness |
| [shortage.py](shortage.py) | A power cut or slow machines on one host, [summed up](../full-links.md) in three lines |
| [firewall-on-a-quiet-moment.py](firewall-on-a-quiet-moment.py) | An outage that [leaves no evidence](../tickets.md) |
| [power-cut](power-cut) | [A power cut on many machines](../power-cut-runs.md). It needs no harness |
| [last-voter-loses-her-signal.py](last-voter-loses-her-signal.py) | A calm evening that [passed for an outage](../ringing-back.md). The model that fixed that bug wrote this one |
| [calm-rush-with-own-addresses.py](calm-rush-with-own-addresses.py) | The same, with an address for each voter, as the ring now needs. The model that rewrote the ring wrote this one |

Set `OPEN` to a patched copy of the harness, `SOURCE` to a checkout, and `OLD` to the program of 0.11.0. Then `repro.sh BINARY` exits with 1 if the bug shows, with 0 if it does not, and with 2 if it could not set up. `CONTROL=1` leaves the trigger out.

Two scripts of 0.9.0's bugs no longer set up. `paper/host-can-never-recount` needs a second return that `return` now refuses, since it would show a village's choices. In `leads/left-out-keeper-undoes-later-ballots` the second order is sometimes refused as one for the office's last keeper, rightly: [a killed leader's sockets](../two-copies-at-every-size.md#older-scripts-that-now-need-an-order) can still deliver the list that leaves out the others.
