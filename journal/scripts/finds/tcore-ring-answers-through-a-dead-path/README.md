# A ring is answered through a path that carries no data, and the town closes on its voters

**Rank 1, new since 0.11.0 (666da62f).** It breaks C38 (punctual voters count), C17 (a seal admits that it stopped waiting) and C40. There is one network, each voter has an address of her own, and nobody gets through after the sign, so it is none of the listed cases of *outage-without-a-trace*.

1. Twelve voters a second come to A.
2. From 10 s before last call until 3 s after the closing time, their path drops every packet of over 60 bytes. That is a filter which blocks the content and passes bare TCP, as a scrubber or an inspecting firewall can. (`last_call` is 105 s, which has the rules of the default.)
3. A sees it: "a rush ended with stopped packets", `cut-off`.
4. It rings back. A FIN and its acknowledgement have no data, so it logs "their network works", `rung` 45, `answered` 45.

A closes on time with **no mark. 105 punctual voters who kept trying lose their votes, and two of them are listed.** The seal gives the outage as 6.5 s, and it lasted 118 s. That was so in both runs at d73d09d2.

Cause: `weighAnswers` in `internal/node/municipal/line/ringback.go` takes an acknowledged FIN as proof that voters can get through. Meanwhile the voters' dials reach the doors and finish no handshake, which nothing counts.

| Run | Result |
| --- | --- |
| `CONTROL=1`: the path drops all packets | A waits, and counts all 385 |
| 0.11.0, with the filter | A waits, and counts all 385 |

## The same loss where a path drops only long packets

These need no ring. In each, A closes with no mark and lists no outage, and 100 punctual voters are neither counted nor listed.

| Run | What A saw |
| --- | --- |
| `MOST=576`, twice. 0.11.0 does the same | Five voters left a call to lodge unanswered, and are listed. Two others got their short receipts and said goodbye a second into the outage, which probably ended the hush. That was not traced |
| `MOST=1200`, once | All who were connected finished. No later dial got through its handshake |

A run takes about 170 s.
