# A ring leaves out the voters behind a NAT, so a few home lines answer for a carrier that has failed

**Rank 1.** It breaks C38 (punctual voters count), C17 (a seal admits that it stopped waiting) and C40 (the listed outage ends after 6.5 s, and lasted 118 s). It is of the family *outage-without-a-trace*, but none of its listed cases: that needs fewer than an eighth of the devices on the failed network, or a voter who gets through after the sign. Here **four in five** are on it, and nobody gets through.

1. Four voters a second come to A through a mobile carrier, whose NAT gives them one address. One a second comes from a home line of her own. All of those have finished before the outage.
2. 10 s before last call the carrier fails, until 3 s after the closing time. (`last_call` is 105 s, which has the rules of the default.)
3. A sees it: "a rush ended with stopped packets", `cut-off`. That would keep it open until anybody is heard.
4. It rings back, and logs "the devices of voters who had finished have answered, so their network works", `rung` 15, `answered` 15.

A closes on time with **no mark and nobody listed. 33 punctual voters, who kept trying, lose their votes.** That was so in all three runs at d73d09d2, one of them with the default last call of 12 minutes (`LAST_CALL=720`).

Cause: `Farewells.RingBack` in `internal/transport/farewells.go` drops every connection whose address two farewells have shared, and does not count it as rung. So `weighAnswers` in `line/ringback.go` sees no silent device, and its test "fewer than an eighth are silent" passes on a sample without the failed network. Mobile carriers, firms and campuses share addresses. An answer from a shared address proves nothing, but its silence does. So does the address of the voter whose packets stopped.

| Run | Result |
| --- | --- |
| `CONTROL=1`: no voters on home lines | A waits, and counts all 145 |
| `CONTROL=own`: the same voters and outage, but the carrier gives each an address | The ring meets silence. A waits, and counts all 165 |
| `LAST_CALL=8` | The seal keeps its `cut-short` |
| 0.11.0 | It loses the same 33, since it has no sign for one stopped voter. So this is a gap in the fix, and no regression |

A run takes about 160 s.
