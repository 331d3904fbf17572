# A connection that is open before Cast

Status: current.

## The problem

A page made two TLS handshakes with its office: one for its enquiry when the code was entered, and one for its WebSocket at Cast. A browser
never lets a WebSocket share a connection with `fetch`. So the office had the join two and a half round trips after Cast, and paid for two handshakes,
which were 28% of its profile.

## The design

The enquiry is now the WebSocket's first frame, and the join follows on the same connection. The briefing that answers it has the office's clock, the hours,
where the code has voted and the set of keys: 1,567 bytes for two questions. Any replica gives it from its own state. `voter.Foyer` does this for the page and for the
simulated browser alike.

| question | choice | why |
| --- | --- | --- |
| Who holds a connection that waits | The server, and not the door | The node then has no state, timer or beat for it. It is told of the connection with the join, and of a round trip that was measured at the handshake |
| Which is closed when there are too many | The newcomer, once it has its briefing | Voters wait about equally long, so closing the oldest would take every connection just before its use. This was reasoned, not measured. For a voter who has cast, or a handshake, the oldest still gives way |
| A connection that was closed | Dial at Cast, or at the next renewal | It costs what 0.6.0 did. Dialling again at once would undo the shedding |
| One that has died unnoticed | Dial the next replica beside it after 1.5 round trips and 200 ms | It costs that much more than dialling at Cast. A shorter wait would double the handshakes of an office that is merely late |
| A voter who takes minutes | Repeat the enquiry every 25 s | It keeps routers' state, and finds a dead connection before Cast |

## What it gains by itself

One commit (6822394) ran against itself with the connection closed at Cast, alternately on three seeds. The scenario was rush.json cut to 25 s at 1,500 voters a second, with two
rounds and encrypted choices, on 32 cores that ran nothing else.

| | dialled at Cast | open |
| --- | --- | --- |
| `service_s`, median | 1.18, 1.16, 1.15 | 1.01, 1.00, 1.03 |
| its step `start`, median | 0.29, 0.29, 0.29 | 0.14, 0.14, 0.14 |
| `service_s`, p99 | 3.19, 3.19, 2.94 | 3.20, 3.06, 2.90 |
| CPU for a voter at the largest office, µs | 6,781, 6,573, 5,806 | 5,486, 5,138, 5,300 |
| bytes for a voter | 27,200 | 22,400 |

The p99 did not move. I had expected the model's 0.28 s. So short a run has a far larger share of its voters in final batches, which wait for last call and not
for a handshake; I did not confirm that they were the tail. Three of the six runs, on both sides, each had a voter unserved as `closed` and failed the checker. That commit was before the close was rebuilt.

## What the waiting costs

6,000 connections were opened to one replica on a loaded machine, three times over. The figures are the process's own, for each connection:

| | CPU, µs | resident memory |
| --- | --- | --- |
| the handshake and the enquiry | 735 to 747 | 28 KB |
| waiting 5 s, above an empty replica | 4 to 7 | |
| a renewal, with its wake-up | 122 to 165 | |
| the close | 148 to 177 | |

So the cost is memory. At 7,000 voters a second, 5 s of choosing holds 1 GB across an office. Real voters take nearer a minute, which is 420,000 connections: more than three
replicas of eight cores keep by default (180,000). The rest then dial at Cast, so a city needs added doors to have the whole gain. A rehearsal's 5 s does not show that.

## A wrong first version

The enquiry asked all replicas as soon as one question was not open, kept the last connection that answered, and then dialled the leader again: four handshakes for a voter whose office has a question
that opens later. A test that closed "the" connection found the voter on another. It now asks one more replica at a time, and takes one replica's word for a question that the device's own clock says is still to come.
A question that has closed still needs a majority, since one replica could hide an extension. Such a voter costs two handshakes.

## Browsers' own rules

| fault | cure | tried |
| --- | --- | --- |
| Firefox opens one WebSocket to an address at a time, so a silent replica holds up its neighbours on that address | Ask the next replica by `fetch`, and give up the dials ahead if it answers | In Firefox 153 with the first replica paused: the questions came in 1.1 and 1.2 s, and the voter was in line 0.1 s after Cast. Without the cure, 5.2 s and 15.1 s |
| Firefox delays a WebSocket by up to a minute after many failures | After two failures at a replica, dial it only when it answers a `fetch` | In Firefox 153, through the bridge, with the office gone for a minute: in line 3.3 and 3.5 s after its return, on 8 WebSockets. Without asking, 8.9 and 17.0 s, on 67 and 79 |
| A proxy passes on only the first subprotocol | The replica says whether the frame reached it | In Chromium |
| 12 KB of cookies | A header may have 32 KiB. If requests pass and WebSockets keep failing, the page says so | In Chromium, with 16 KB |
