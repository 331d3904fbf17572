# What the pages say

Models that had not written the code met 21 faults of the voting page and the clerk's page, numbered 14 to 34. This page has the two decisions that they forced, and the test of each. The options were weighed by argument, and only the chosen ones were built.

## The check code

A check code and a letter together show the choices. So "the voter can still get her check code" and "the device shows nothing to whoever has her letter" cannot both hold.

| Option | Verdict |
| --- | --- |
| Forget every answer as it comes, seen or not | A voter who hid the screen would never get a check code, and a cheating page would have that as its excuse. A hidden tab could also erase the answer before the tab in view had drawn it |
| Keep all in the wallet until she presses Finish | Many voters just close the tab, and a closed tab writes nothing. They would all leave their choices behind |
| **Forget what is seen, keep its check code in the tab, and say what stays** | Chosen. Closing the tab erases the check code, and a reload does not. An unseen answer stays, and both the waiting screen and the vote's card say so |

## A stranger on the clerk's port

| Option | Verdict |
| --- | --- |
| A random address within 127.0.0.0/8 | A stranger can listen on all of them at once |
| A process that keeps the port after the program | It would outlive every run, and not a restart of the machine |
| The tab leaves the port when the program stops | Kept, with its text, since a forced reload passes a service worker by. It is not enough, since a tab that the browser has discarded never hears of the stop |
| A service worker that knows the secret in the address | A browser may send a request for that address while the worker starts, which gives the secret away |
| **A service worker that knows a public key** | Chosen. [Its limits](bugs/reloaded-clerk-tab-gave-keys-away.md) are the entrance, and the browser's daily look for a new worker |

## The test of each fault

The voter's are shards of `page.TestBrowser`. Each but that of the mute WebSocket was seen to fail on the code before. The clerk's tests failed there too, but stopped early, so only the checks of 26, 33, 34 and the names were seen to fail.

| No. | Fault | Shard | Not done |
| --- | --- | --- | --- |
| 14 | Choices stay after a hidden or reloaded wait | what stays on the device | Announced, and not erased |
| 15 | Paper after the online close | paper and late news |  |
| 16 | The alarm for an honest device | a later question | Not in `check-choice` |
| 17 | The check code is lost | what stays on the device |  |
| 18 | A missed floor, with paper polls open | paper and late news |  |
| 19 | A withdrawal during "held" | what stays on the device |  |
| 20 | Paper for a later question | a later question |  |
| 21 | A held ballot is cancelled | paper and late news |  |
| 22 | Three false texts | paper and late news; what stays on the device | The hours after last call are a stand-in |
| 23 | A mistyped check code, and Enter | paper and late news |  |
|  | A replica that lies | a lying replica | A full office is not asked |
|  | A mute WebSocket | a mute WebSocket | It is among the long tests |

| No. | Fault | Test | Not done |
| --- | --- | --- | --- |
| 24 | A held ballot at the desk | `TestAClerksMishapsInABrowser` | Not in `list not-voted` |
| 25 | A recount with the earlier figures | `TestAClerksDayInABrowser` |  |
| 26 | Two searches in a row | `TestAClerksDayInABrowser` |  |
| 27 | A scan during a wait, and Stop | `TestAClerksMishapsInABrowser` |  |
| 28 | A return that is finished elsewhere | `TestAClerksDayInABrowser` | The second computer is the same page, with the file put back |
| 29 | A brought signature and a slip | `TestAClerksDayInABrowser` |  |
| 30 | Two entries for "miscounted" | `TestAClerksDayInABrowser` | Not with a file from the command |
| 31 | `reinstate` in a clerk's folder | `TestAClerksFolderNeedsNoPollBook` | It is a command, so the test has no browser |
| 32 | A replacement's card | `TestAClerksDayInABrowser` |  |
| 33 | Hopeless orders, and slips in a return | `TestAClerksDayInABrowser` | The test has one of two refusals, and three of six new slips |
| 34 | Another language, and "Do not sign" | `TestAPaperBallotIsHandedOutOnce`, `TestAClerksDayInABrowser` | Another language still empties a form |
|  | A frozen tab, and a reloaded one | `TestAClerksMishapsInABrowser` | [Not an old address a day later](bugs/reloaded-clerk-tab-gave-keys-away.md) |
|  | Names that are joined or parted | `TestAClerksDayInABrowser` |  |
