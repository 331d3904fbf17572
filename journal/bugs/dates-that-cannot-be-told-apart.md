# Latecomers who are dated as punctual

**Found by** models that had not written the code. These stay, and so cost nothing. In each pair the door gets the same bytes at the same times. We would rather admit a latecomer, who votes blind, than turn a punctual voter away.

| One run | The other |
| --- | --- |
| A latecomer's device stalls for 2 s before it writes each join | A punctual voter's joins take 2 s on their way |
| A device stands still until the close | Its voter has left |
| One replica is down, no keeper answers, and one of the two clocks runs slow | The other runs fast, and to go by it would close early |

In the last pair nothing is saved until a keeper answers, and its clock then puts the time right. A door whose clock has leapt [misdates tickets](clock-leap-passes-for-time.md) for a moment, and the fix that we built for that lost votes.
