# The check on a second device

## The problem

A hacked device can cast "yes" and show "no". Up to 0.10.0 only a file of receipts could reveal that, and the cheating device made the file. [Seeds that are bound to their voter](own-receipts.md) allow a better check: with the letter and a short check code, a second device can make every ballot that the first could honestly have cast, and look for it among what the office has signed.

## How the second device gets the office's word

| Option | For | Against |
| --- | --- | --- |
| Join as a voter who is unsure of her past. A prototype by a model that had not written the code did that | It needs no change to the servers | The leader counts the join as a recent voter. In the prototype, 200 checks had it send slow voters to lodge |
| The same join with a flag. This was the plan, and was not built | It reuses the line's way of sending receipts | The door dates each join, gives it a ticket and reports it when it is lost. The line notes it in about ten places. Each would need an exception, as would each that is added later |
| **A frame of its own after the enquiry** | Any replica answers from its own log. Neither the door nor the line hears of it, so no exception is needed. It needs no leader | Added doors cannot answer, so checks go to the replicas |

A ballot that is found carries a majority's signatures, so one replica is enough to show it. "Not voted" and the alarm rest on unsigned words. They take a majority, and the device asks every replica first, so that one which is behind or lies raises no alarm.

## What is left

- **The voting page has no check.** It does not show the check code, so only a vote from the command or the Go package can be checked in this way. Plans and letters name no second address, and the manifest's `SecondPage` is unused.
- **Nothing forgets the choice.** The first device's wallet and receipts still have seeds, choices and the check code. They must keep them until the page has the check, because they are its voters' only way to check on a second device. The second device's receipts have none of them.
- The simulator's voters do not check, and the unlinkability tests do not cover a check. One test on real replicas shows that a check sends only two frames, which follow from the credential alone.
- A check's cost has not been measured, at the servers or on a phone.
- A lodged ballot whose token an accomplice has used first passes the check. Only `verify` finds that, after the close.
- A voter who gives the code of only one of her two visits gets the alarm for the other's questions. Its words tell her to add that code.
