# A town's set-up in three commands

This is a feature, and was kept out of a release that only fixes bugs. [The patch](three-commands-and-pdf.patch) has it, and applies to commit 2b6b4e6e.

## The problem

A model that set up a province from the manual of 0.10.0 counted 16 commands and 12 hand-overs for each town. It typed the options for the list's columns again for each import, and the fingerprint three times. The organiser learnt of missing papers from `freeze`, which stops at the first kind of fault.

## Options

| Option | Verdict |
| --- | --- |
| `--all` on the imports, letters and backups, for the organiser to run | Not built. It takes the fewest commands, but one person would then hold every town's codes |
| A file of settings with names and checks of its own | Not built. Every flag of four commands would have been defined twice |
| **Kept:** each table of the file holds one command's flags, and two new commands run the old ones | A setting means just what its flag does, and no check is written twice. Nobody gets a secret that they did not get before |

A step that fails removes all that its command has made. The other way was to go on from the last finished step. But a town that mends its list after a later failure would then keep a roll from the old list.
No command copies the entry and the roll into a folder to be sent, since `doors` changes the entry afterwards, and a stale copy would be found only after the freeze.

## What it takes now

| For one town | 0.10.0 | Now |
| --- | --- | --- |
| Commands at the town's own machine, for the first vote | `office`, `roll check`, `roll import`, `manifest show`, `init`, `secrets backup`, `letters print` and `check` | `town prepare`, `town ready` and `check` |
| The same for the next vote | Eight, with `secrets renew` in place of `office` | Three |
| A test before the vote | Two more | Two more |
| Hand-overs with others | | The tree, the entry with the roll, the manifest, and the replicas' directories |

Each official still runs `keygen` once and hands over a public key, and the operator still starts three servers. `town prepare` checks the list as `roll check` does. A correction still takes the single commands.

`manifest inbox` uses the checks of `freeze` where it can, and goes on past every fault. It does not read the rolls' classes or sizes, so the preview can still refuse what it has passed.

## A check by a model that had not written it

It set up two votes from the guide, for two towns and a village with two classes, and [found one fault](users-check.md). Each place took `town prepare` and `town ready` for each vote. The first vote also took three `keygen` at each town. Two other towns that were set up in this way passed `check`, and held a vote.

A town with a box of its own had the four hand-overs above, and three public keys from its officials. **A shared box takes two more,** since the town and the village each need the other's roll. The organiser ran `manifest inbox` and `freeze`.
