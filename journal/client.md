# The voter's client

Superseded in part: [one-round](one-round.md) replaced what it saves and prepares.

One client serves the command, the page, the rehearsal and the simulator, so whatever they show is true of
what voters run. It is a state machine (`voter.Session`) that returns effects, and a short driver that
carries them out in order. Because "save" is an effect like "send", a test can kill a voter between any two
and can check, at every send, what would be on the disk.

The figures and the names below are those of 0.5.0, whose voters had a second connection, to a relay; the hardware was a
32-core Xeon 2.8 GHz VM. Racing dials, saving before the vector and making envelopes' keys early outlived that design.
[page.md](page.md) has the page's later decisions.

## Finding a live server

A dead server should cost a second or two, and a voter with a 1.5 s round trip must still vote. That voter
needs several seconds to open one connection, so no single dial timeout does both. The same simulated town
was run with three rules, the first two as temporary edits of `leg.dial`
(`go test ./voter -v -run 'Failover|FarVoter'`; simulated time added for the last of 30 voters at 50 ms):

| rule | leader paused before they come | relay paused at the commit | voter at 1.5 s |
| --- | --- | --- | --- |
| one dial at a time, 1 s limit (2.5 s for a relay) | 0.9 s | 2.9 s | never connects |
| one dial at a time, 15 s limit | 35 s | 15.2 s | votes |
| **start the next dial then, and keep the first** | 0.9 s | 2.9 s | votes |

Racing also protects anonymity. A far voter's first dial started first and so ends first, which keeps them at
the relay that the rest of the batch uses. The price is up to three handshakes for a voter who is far away,
or whose office is slow.

With that rule, the time added by other faults:

| fault | killed | paused |
| --- | --- | --- |
| leader, while voters queue | 0.1 s | 3.6 s |
| leader, at the commit | 0.2 s | |
| leader, just after a vector | 1.5 s | |
| relay, at the ballot | 0.5 s | 2.9 s |

A relay that is alive but cut off from the office adds 8.7 s. That limit is long on purpose: it also runs out
during an ordinary outage of the office, and each move risks splitting a batch between two relays.

## When to save

The first plan saved once, before the vector, with the choices fixed there, to keep a sync off the path to the
ballot. It had two flaws. A voter who came back could not tell a ballot that was never sent from one that may
have been. Worse, the run's keys stayed on disk after the ballot had left, so a majority that signed a blame
outcome for an issued run could have a returning voter open them. A second save now drops the keys and fixes
the choices before any envelope leaves. It falls inside the relay's hold.

## Work that can be done before the queue

An envelope's key costs two X25519 operations, and they fell between the outcome and the relay's bundle, which is
the one deadline that a slow phone must not miss. They depend on nothing but the manifest, so the client now makes
one `ohttp.Blank` for each ballot before it dials. A blank seals once, is never saved, and a resent ballot gets a
new one. In a profile of simulated voters, taking the outcome fell from 6.0% of their CPU to 1.6%.

Tokens were made early too, and that was undone. A token's key is one fixed-base product among the 48 agreements of
the commit step, and "a token is made for one invitation" is easier to argue than a stock that outlives a void run.
The agreements cannot move, since the roster's hash picks the neighbours. So a lone client's total is unchanged, at
2.2 ms for the shuffle (`go test ./shuffle -run none -bench Run -cpu 1`).

## One visit, one purpose

A voter who returns to cast a late ballot may also want a token for a referendum that has opened since. Doing
both would show the office a name and a lone ballot at the same moment, which is leak 5 by another route. The
visit casts, and tells the voter to come back. That made it necessary to keep final refusals in the wallet;
otherwise a ballot refused at the close would be retried on every visit, and block the new referendum for good.
The client cannot enforce how long the voter stays away.

## Do the tests notice?

Each of these was planted in turn, and `go test ./voter` failed with the right message: sending the vector
before the save, opening keys without burning, casting before the second save, staying connected by name,
choosing a random relay, and joining beside a late ballot.

Two faults got past them. An office that closes one referendum keeps the voter's place for the others, and the
client hung up: a rehearsal with two closing times lost 67 of 1,068 voters.
`TestEarlyCloseKeepsThePlaceForTheRest` holds that case. And the client slept for as long as the office said it
was until opening, which an office with a slow clock overstates; in two simulated storms a voter slept through
the vote. It now asks again every 3 s.

A third change came from a starved capital, which sent 113,000 refusals to 60,000 voters and spent 45% of its
leader on their handshakes. The wait after each refusal for overload now doubles.

## In the browser

- **Wallet.** IndexedDB with strict durability, because localStorage never says when a write is on disk, and
  the vector must wait for that. It is encrypted under the code, for shared devices.
- **Size.** The client is 1.7 MB compressed. It calls the browser's WebSocket and fetch directly, and imports
  no `net/http` or `crypto/tls`.
- **Speed.** In Chromium the commit step took 26 to 45 ms, and 96 to 189 ms with the CPU throttled four times
  (three runs each, batch of 25). Offices fit their timeouts to round trips, so the page times eight key
  agreements and declares its work in the join. It declared 72 to 116 ms and 148 to 235 ms: too much, since the
  sample runs cold, but on the safe side.
- **Loading.** A reload from a warm cache took 0.16 to 0.18 s with a manifest of 3 offices, and 0.23 to 0.26 s
  with 2,029 offices (668 kB). Everybody gets the whole manifest, since asking for a part would name the office.
- **Certificates.** Browsers cannot pin a key and refuse Ed25519 certificates, so real replicas need a second
  certificate. The demo cannot have one, and passes traffic through the page's server instead. That server then
  sees both legs, so the `page` command does not offer it.
