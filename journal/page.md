# The voting page

Superseded in part: [page-floor](page-floor.md) replaced its steps, and [page-lodging](page-lodging.md) its gatherings.

All figures are from Chromium 156 on a shared 32-core AMD EPYC, by the benchmarks of `internal/web/page`.

## A screen that forgets, and a vote that does not

Two faults of 0.5.0 pulled in opposite directions. Back showed the last voter's choices to the next user, so the page had to
forget more. A reload lost a vote that was waiting for its batch, so it had to remember more. Both came from one thing: the
vote lived in the closures of its screen.

Now there are two things. The *booth* is what the screen knows, and is replaced on leaving, idling or a button. A *casting*
is a vote from Cast to its answer, and shows no choice. That a household can wait for one gathering on one phone came for free.

A casting that goes on by itself needs the credential. The options were weighed, not measured:

| where the code is kept | why or why not |
| --- | --- |
| Nowhere, as in 0.5.0 | A voter who comes back for a gathering must find the letter again, with minutes to spare |
| Under a key that scripts cannot export | The browser stores that key beside it and any script of the page can use it, so it only looks safer |
| Always in `localStorage` | Every voter who closes a library's browser a second early leaves the code there |
| **For the tab, and for the browser only once a gathering is named** | The busy offices never leave a code behind. The others say so, and offer a button that forgets it |

The choices are always stored encrypted under the code, so a forgotten code costs only its retyping.

## Two tabs

0.5.0 refused a second tab. But a reminder opens a new tab while a phone keeps the old one frozen, with its lock, and the voter
would miss the gathering. So the newest tab steals the lock. A frozen tab may then wake and save before it hears of that, so
each save also checks, in the same transaction, that its tab is still the holder.

## Saying early that a code has voted

The page asks the office by name before it shows the questions. That tells the office nothing new, but the answer is unsigned,
and one replica must not be able to end a vote. So "all is open" is taken from any replica, which costs most voters one
connection, and anything else only from a majority. If no majority answers in five seconds, the voter goes on to choose.

## The double tap

Moving Cast away from where Review was would hold only for one length of question and one screen. A new screen's buttons
instead ignore the pointer for 0.8 s. The keyboard is not held up, since the focus moves to the heading.

## Receipts on a shared device

Hiding the choices in **Check saved receipts** would have left them to `referendum verify` or any base64 decoder. The download is
therefore encrypted under the code. The price is that a voter who throws the letter away cannot check it.

## Loading

At 4 Mbit/s the 1.6 MB client takes over three seconds, and no build flag changes that by much. Parsing the code in JavaScript, so as
to show the questions early, would have been a second copy of the manifest's reader. But typing 29 characters takes longer
than the download, so the page only had to ask first and fetch meanwhile.

In 0.5.0 the code could be typed after 4.2 s, or 5.5 s with a manifest of 1,953 offices. [The last section](#a-first-visit-at-release-060) has
today's figures. A voter who pastes the code still waits for the client.

## The client's steps

This section and the next are of 0.6.0, and are superseded by [page-floor.md](page-floor.md).

One slow phone sets its batch's pace. The guess was that the 24 key agreements are the cost, and that a faster X25519 would help.
It was wrong. Hot, in Node 20, an agreement takes 0.22 ms with either circl or curve25519-voi, so 5 ms of a 38 ms commit. The rest is
the browser compiling each function at its first call, and running it unoptimised.

Medians in ms of 7 to 9 votes in new browsers, at a load of 25 to 45. Rows of one group ran one after the other.

| variant | join | commit | vector | receipt | |
| --- | --- | --- | --- | --- | --- |
| one connection, cold | 42 | 38 | 7 | 25 | |
| 48 rounds of cryptography while the voter chooses | 33 | 24 | 7 | 23 | kept |
| and curve25519-voi's 64-bit field | 36 | 23 | 7 | 23 | dropped |
| *second group:* warmed | 29 | 23 | 8 | 24 | |
| and progress drawn after sending | 34 | 20 | 7 | 23 | kept |
| and a dry run of the join | 27 | 19 | 7 | 25 | within the noise; it came back with the next change |

Then 0.5.0 and the result ran alternately, three times five votes:

| | join | commit | vector | receipt |
| --- | --- | --- | --- | --- |
| 0.5.0 | 38, 43, 35 | 32, 42, 46 | 6, 6, 10 | 19, 20, 22 |
| warmed | 25, 44, 28 | 24, 26, 25 | 6, 11, 7 | 19, 36, 22 |

Only the commit's gain was beyond the noise. The join and the receipt were mostly IndexedDB and drawing, in pieces of 2 to 6 ms.

## Waiting for the disk

Only the save before a vector guards a secret. A ticket or a run's end can be had from the office again, so those saves now go on
beside the vote, in order. The first version did the same with the choices, and dialled before they were stored: its join took 16 to 23 ms.
The test that reloads at the dial then lost the choices, so that wait came back. With the dry run, and the lock stolen
without waiting for it, alternately with 0.5.0, three times seven votes at a load of 30 to 60:

| | join | commit | vector | receipt |
| --- | --- | --- | --- | --- |
| 0.5.0 | 48, 36, 39 | 52, 52, 42 | 10, 10, 10 | 32, 29, 22 |
| now | 23, 27, 25 | 24, 21, 26 | 17, 11, 10 | 17, 15, 17 |

The vector gained nothing. The machine was busier than for the table before, so compare only within a table. The rehearsal uses
the medians of this one's last row.

WebCrypto's X25519 was not tried: it is asynchronous, the shuffle is not, and at most 5 ms are to be had.

## Votes that nobody was told of

In 0.6.0 the only trace of a waiting vote outside its tab was its stored code. So a vote whose code was forgotten, or whose tab was closed, had no card, and a neighbour's green "saved" stood for
both. The *ledger* now lists each vote from Cast to its answer, with a number and a time and no choice. The code's last characters would have told cards apart too, but are part of a secret.

Stop looked at the stage, and a lost connection replaced the stage. Now the client says whether ballots may have left, and that holds until the office says otherwise.

The page took the device's clock and the manifest's closing time for facts, and so turned away voters in an extension. It now says nothing of the hours until the office has, and lets a voter cast if
the office is silent. Only a signed refusal ends a vote.

The guard against a double tap was on some buttons. It is now on every new screen, in the one function that shows one.

## A first visit, at release 0.6.0

The page asks for the code before the client and the manifest have come. These are medians of five first visits at 4 Mbit/s with 100 ms for each request, in Chromium 156 on a shared 32-core AMD EPYC,
by `go test ./internal/web/page -run none -bench . -benchtime 5x`.

| offices in the manifest | the code can be typed | the client is ready |
| --- | --- | --- |
| 3 | 0.33 s | 3.7 s |
| 1,953 | 0.39 s | 4.6 s |
