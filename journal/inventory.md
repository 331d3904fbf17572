# Many offices on the hosts of a few operators

## The problem

By the guide, a canton of 11 offices needed 33 machines that shared nothing, and the federation 5,859. Each office was set up by hand. On shared hosts `freeze` only warned, and it knew nothing of who runs a host. One operator could so end up with a town and its relay, and with them every voter's ballot.

## Who makes the keys

| Option | Why not |
| --- | --- |
| The organiser runs one command for all hosts | It would hold every secret of the vote |
| Each host makes its own | An office's replicas share a secret, so the hosts would need a protocol to agree on it |
| An office's replicas are spread over three operators | Each would hold that secret. A town and its holder would then need six operators between them |
| Each operator makes those of its own offices, from a public table | Chosen |

It takes two commands and not one, since the freeze lies between the keys and the directories.

We first meant to give `freeze` the inventory as a flag. An organiser who forgot it would have frozen bad roles, and a roll serves only one manifest. So the entry names its operator, and `freeze` always chooses by that. `deploy hosts` checks the manifest again by the inventory, since the organiser could have changed an entry.

The choice of roles is greedy. A test holds it against a plain count of what is possible at all: in 500 random layouts of two to four operators it refused none that had a solution, and accepted none that had not.

## The fewest operators

A town's three holders must be with others, and its fourth keeper is its parent. With two operators, the parent is therefore the only keeper that can stay with the town's own. Either choice has a cost:

| The parent is with | An outage of the other operator | The loss of one's own machines |
| --- | --- | --- |
| The other operator | Stops the town | Loses nothing |
| The town's own | Leaves it one keeper | Takes the log and one copy together |

The first is refused, as one operator would have all the keepers. The second was worse than it looked. An entry counts once one keeper office has it, a leader sent it first to the quickest, and a parent on the same hosts is always the quickest. The others got it up to 10 s later. So one fault could take ten seconds of receipts.

A leader now prefers keepers that are not on its own hosts. In the simulator, none of 100 entries then counts before it has been sent to another host; before, the first one did. That costs no message more, and the round trip to the other operator in place of none. Where all keepers or none share the office's hosts, nothing changes.

It is a preference and no part of the rule. If the other keepers are late or cut off, the parent alone still makes an entry count. To forbid that would make the second row into the first. The sound layout has three operators, and no office with its parent's. It needs nine hosts, so the commands accept two operators, and `freeze` warns.

## Safe to repeat

Ports are not derived from the table. A new office or a sorted sheet would then move replicas that are already frozen. An office's addresses are those in its entry, and a new one takes the next free ports.

We wrote an installer in place of a line with `cp` or `rsync`. A host's folder has a fresh `data/`, and one forgotten option would copy that over a log with ballots.

## Tables as people save them

Of 48 variants of one inventory, 31 gave the same addresses, none was misread, and 17 were refused with the cause. Eleven of those had changed the operator's name, four lacked a column or all rows, one had a Markdown fence and one the port `7200.0`.
Our own test found one silent misreading: the heading `First Port` was passed over, and the default taken.

## Fifty offices on six hosts

`go test ./cmd/referendum -run SixHosts -hosts -timeout 15m -v` runs 47 towns and three offices above, with two operators. Each host is a network namespace with 24 or 26 replicas. This is one run, with everything on three cores of a busy machine.

| Step | Time |
| --- | --- |
| Both operators' keys | 1.0 s |
| 47 rolls and the freeze | 4.1 s |
| Six folders made and installed | 9.1 s |
| 150 replicas started, and `check` passed | 15 s |
| 4,465 test ballots | 63 s |
| From the test's close until all 47 towns have passed | 6.8 s |
| 1,880 real ballots, while all six hosts are restarted in turn | 40 s |
| From the close until the audit has passed, with the exact total | 9.3 s |

The test runs each unit's own command line, and stands in for systemd. The units' sandbox, and the installer's calls of `useradd` and `systemctl`, have not been run. `systemd-analyze verify` found no fault in a unit but the program's absence. No host had a certificate.

`freeze` printed three warnings of shared hosts for each office. It now names ten, and counts the rest.
