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

One hole is left, and is in the manual: a tab that outlives the program posts to whoever has its port by then.

## Where the officials' keys are

Keys given at the start would let one clerk sign for two officials all day, which is new authority. So each key comes with the one request that it signs. The first signature waits in the same file that the commands pass on as `--file`. The second official's entry is compared by the hash of the document, so the page has no comparison of its own, and cannot say which figure differs.

Reading the first version again found two faults. Back showed the second official the first one's signing screen, on which she could sign without typing anything. And entering a spare that the resident had already been given said "not replaced".

## Search

Each word of each name is indexed in both spellings that lists are compared by, such as `muller` and `mueller`. A search counts hits in an array with one entry for each resident, so it can rank whole words first and still give the exact total.

With an imported list of a million on three busy cores, 35 requests for seven queries took 26 to 65 ms each. About 25 ms of that is the scan for an id, which comes first. The benchmark's worst query took 170 ms while it repeated one letter that began every name, so repeated words now count once. The start takes 13 s and 1.1 GB, and was not tuned.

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
