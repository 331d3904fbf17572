# The clerk's page, and an office behind a proxy

A trial of six towns from the manual found that every act of a clerk was an English command, that nobody could be found by name, and that keys had no passphrase. `referendum clerk` now serves a page on the clerk's own machine. The options below were weighed by argument, and only the chosen ones were built.

## Who can reach the page

Every user of the machine, and every web page in the clerk's browser, can reach a port on loopback.

| Option | Verdict |
| --- | --- |
| A secret in the printed address | A terminal passes a clicked address to the browser as an argument, which other users can read |
| A private HTML file that redirects to the secret | A confined browser may be unable to read it |
| A session cookie | Cookies are not kept apart by port, so another user's server on 127.0.0.1 would get it |
| **An access code that is typed, and then a secret in the path** | Chosen. The cost is twelve characters at each start |

That left one hole, which [the check](#the-check) has narrowed: a tab that outlives the program posts to whoever has its port by then.

## Where the officials' keys are

Keys given at the start would let one clerk sign for two officials all day, which is new authority. So each key comes with the one request that it signs. The first signature waits in the same file that the commands pass on as `--file`. The second official's entry is compared by the hash of the document, so the page has no comparison of its own, and cannot say which figure differs.

Reading the first version again found two faults. Back showed the second official the first one's signing screen, on which she could sign without typing anything. And entering a spare that the resident had already been given said "not replaced".

## Search

Each word of each name is indexed in both spellings that lists are compared by, such as `muller` and `mueller`. A search counts hits in an array with one entry for each resident, so it can rank whole words first and still give the exact total.

With an imported list of a million on three busy cores, 35 requests for seven queries took 26 to 65 ms each. About 25 ms of that is the scan for an id, which comes first. The benchmark's worst query took 170 ms while it repeated one letter that began every name, so repeated words now count once. The start took 13 s and 1.1 GB before [the check](#the-check).

## Behind a proxy

In a rush the gate's filter dropped the proxy's dials, whoever they were for, so HAProxy took running replicas out of service.

| Option | Verdict |
| --- | --- |
| Tell operators to withhold `CAP_NET_ADMIN` | The manual did, and the default unit gave it all the same |
| Give the filter up once any peer arrives without its mark | One office that leaves through a web proxy would switch off the filter of every office that it links with |
| **Give it up once a peer of the same office does** | Chosen. If an office's replicas reach each other directly while all others come through a proxy, this does not help |

The shipped settings have no health check, since a proxy with one server can only lose by it.

## A WebSocket that is held

A dial that runs out is dropped by the session, so its error reaches nobody. Asking by request before each later dial would double the dials at an overloaded office, which looks the same to the voter. So one request follows every seventh such dial in a row, and the page reads its outcome from the transport.

## The check

A model that had not written the page set up a province from the manual: three towns, a village in one of their boxes, two questions and twelve real replicas. Its clerks used only Chromium. It ran to two certificates and a passed audit, and the totals were those of the 216 online ballots cast and the eight returns entered.

| Part | Commands | Files that would pass between people |
| --- | --- | --- |
| Set-up, with twelve `serve` | 46 | 40, of which twelve are replicas' directories |
| A desk that scans | 3 | 3, and one more book for a shared box |
| A clerk's work, and the returns | None | None at one computer |
| Two certificates, the archive and the audit | 4 | None at one computer |

It all ran on one machine, so the last column is counted from the manual. The trial rebuilds and each office's own `check` were skipped, which are eight more commands. Voters used the command.

### What it found

| Find | What was done |
| --- | --- |
| A translation in a Windows code page was taken, and each accent became a replacement character. One with a byte-order mark got "invalid character". `variants` made neither form of a JSON file | Texts go through the reader that the plan uses |
| Each place of a shared box has a spare `reserve-1`, and the page did not say whose to take. The wrong one cannot vote | The form and the signing screen name the poll book, and the guide says to keep them apart. Nothing checks which envelope was taken |
| An outcome counted as told once it was stored for the browser, and a reload showed it again. For a paper ballot the first would lose one, and the second would hand out two | It counts as told when it is fetched, and that of a paper ballot is shown once |
| By the code, a replacement that lost to another desk's same order was called "not known" at every try | It is called refused. No test forces that race on the page |
| A tab outlives the program | It holds a WebSocket, and removes its forms and links when that closes. Asking the server for a proof before each form would have left the links, which lead to a forged page. A reload still does |

Handing out a paper ballot and recording a death were added. Admitting a newcomer was not: it refuses another town's resident by files that lie beside `pollbook.csv`, and a clerk's folder lacks them.

### What held

- "Partly" was right in both places of the box. A paper ballot was given for the unanswered question alone, also after the online close, and was refused to a resident who voted between the two signatures.
- The program was killed around eight scans and nine second signatures for paper. After the restart each card was accepted or repeated, and each resident's ballots were listed. Three tabs at two desks sent one resident's order together, three times, and exactly one listed a ballot.
- Back, a stale tab and a restart let no second official sign a return that she had not typed. Double clicks and reloads replaced no letter twice.
- A page on another port, which was given the secret, got nothing by a form, a fetch, a frame or a WebSocket. Nor did another host name. The files that the page writes are its user's alone. Names with markup stayed text.
- A locked key opened with Windows line ends, a byte-order mark, or as UTF-16. Eleven damaged or wrong files each got a message that says so.

### The start

It has no one cause. Of 11.9 s in a profile, 7.8 s read and check the 231 MB book, 3.1 s index the names, and 0.9 s the cards. Half of the 1.1 GB is live, and the rest is the collector's slack. Spelling each part of a name once, and making the map of cards at its size, gave 11.0, 11.3 and 12.4 s against 15.8, 16.9 and 17.6 s, and 0.97 GB against 1.13. Those are alternate runs of `ReadDirectory` on four busy cores, with a million names made of 3,000 first names and 50,000 surnames. The two changes were not timed apart.

Not tried: another browser, a real second account on the machine, a real scanner, paper for a resident of a corrected vote on the page, the settings for HAProxy, and a held WebSocket.
