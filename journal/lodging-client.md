# Lodging in the client

A voter without company [lodges](lodging.md), and the [office decides](pool.md) when. The client has to keep its old promises on this second path: "saved" and "not saved" stay true, it may be killed at any step,
and it casts no choice but the last. Now two ballots of one voter can be under way at once, and there is a third answer, "held".

## Who begins

| Option | Cost | Verdict |
| --- | --- | --- |
| The lodgement rides in the first frame | That frame holds 512 bytes, and one lodgement of two options has about 700 | Impossible |
| The voter sends it as soon as it has a ticket, or whenever it tires | It could cross an invitation. It would also leave for lanes that are closed or not yet open, and a ballot that has left may count until two replicas say otherwise. Nobody seconds "not open" | Proposed first, and dropped |
| The leader asks, and the voter answers | One hop from door to leader | Chosen |

So a request to lodge means what an invitation means, and the same code gives up the last run and stops asking about old ballots. A voter who tires joins again with a flag.

## What the wallet keeps

It keeps a lodgement's seed and stub, and makes the bytes again from them. A majority's word names the stub. So the voter knows which of its lodgements stands, or that another device's does, without asking a second replica.

For a change of mind there were two ways. Repeating the first lodgement casts a choice that the voter has given up, although the office may never have seen it. We make a second one, and keep the first, which can still win.
One lodgement for each choice bounds the wallet with nothing dropped. The office can tell from the stubs that a voter has changed its mind, or changed it back, and nothing more.

"Has voted" is true of the voter's own lodgement too. So it ends nothing unless receipts came with it, and never ends a held ballot.

## One type of receipt

The first plan gave results a second field for lodged receipts, and the files and the check a second set of functions. But the released example passes `Result.Receipt` to `Verify` for every saved ballot, and would have failed on nil.
`record.Receipt` now carries either kind, and no function changed its signature.

A held voter leaves by default, since the floor may be days away. Its word can be followed to the total by itself. `Config.Stay` is for rehearsals, which time the receipt, and for scripts.
`Config.Lodge` is off by default, because a run's keys are forgotten and a pool's are not.

## False voids

A leader could count a run, call it void, and have the voter answer eight more. The wallet had then dropped the ballot, and with it the receipt. With nine voids, the new test failed in just that way.

The plan was to answer no ninth run until a majority had signed that one was void. That takes a new statement and a round of signatures. Lodging makes it needless: a voter lodges after two runs, and a lodgement takes no more room however often it is sent.
So nothing is ever dropped, and the stubs of dropped tokens are gone. In a vote without lodging a voter stops at 32 answers.

## What the simulator found

The storms, the random closes, the draining queue, the failure at each point of the close and the day all run under lodging too. A test's name selects that, so the scripts are not copied.
Most tests of a run would have had none, since their 40 voters would lodge. So a floor of others lodge in the second before them, which fills the pool and shows the leader a crowd. Each such test fails if nobody answers a run.

| Found by | What happened | Outcome |
| --- | --- | --- |
| Storms 887 and 1044 | A voter waited until the close for an answer, while news of the pool kept its connection alive. We take it that the answer was lost between leader and door; a scripted test of that case failed alike | Such news no longer counts while any lane lacks an answer. The first fix covered only a voter who had one answer already |
| Storm 1118 | A voter stayed for one question's floor, and so never came back for another that opened later | It asks again when that opens. The first fix had it leave, and a rehearsal then found 51 voters without their receipts |
| Close 1 | Lodgers who missed their answers showed the office no blackout | [Fixed at the office](pool.md) |
| A clock that leaps, with a full pool | 57 voters waited for ever | The same |
| Tests of a blackout with ten voters in line | They have lodged and left, so the office misses nobody, and 40 who come next are in no count | Open, under *outage-without-a-trace*. 0.8.0 served them |
| Close 155 | Lodgers who hung up passed for a blackout, and the seal called voters uncounted | Fixed at the office |
| Close 598 | Three punctual voters were back just after a cut of their network, and were refused and listed | Fixed at the office |
| Closes 142 and 766 | About 30 liars voted after the closing time, having feigned an outage at an office with no line | Open, under *liars-after-outage-over-last-call*. Seed 142 lies in the range that CI sweeps, so it runs unchanged as a marked test, and the sweep skips it |

One guess was wrong. We expected a town whose relays are down for two minutes to go on by lodging. In a federation of two offices those relays are its only witnesses, so it saves nothing meanwhile, and the slowest 1% spent 109 s on the page.

## Measured

| Sweep | Result |
| --- | --- |
| `TestStormUnderLodging -seeds 1-1200` | No failure. Of the town's 1,782 lanes, 613 had runs and 136 missed the floor |
| `TestRandomCloseUnderLodging -closes 1-900` | Seeds 142, 155, 598 and 766 failed, and each passes without lodging. Of 2,173 lanes, 958 had runs |
| `BenchmarkMonthUnderLodging`: 27 days, 17% online, rolls of 600 and 20,000 | All 102 and all 3,400 were counted after one visit. The slowest 1% spent 1 s on the page |
| A town of 4,000 that votes in eight minutes | All 2,200 were counted after one visit. The slowest 1% spent 10 s on the page |

In the whole region's day, `BenchmarkDay`, all 1,008,078 voters were counted after one visit, and the slowest 1% spent 9 s on the page. That build had lodging, and not yet the rule for lost time. It took 94 minutes of processor time and 70 GB.
