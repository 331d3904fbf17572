# A CI that says all that is wrong, in one run

Three of five runs had failed, each at its first failing step and up to half an hour in. No step is tried twice, since each of those failures showed a real fault.

| Change | Reason |
| --- | --- |
| The page's client is checked first | One comment in any of 18 packages makes it stale |
| A failing step stops no other, and the end lists each with its time | One run now shows every failure |
| Four lanes of long tests, on cores of their own | They ran in turn, and most use fewer than eight cores |
| Simulations lower their priority | `go test ./...` ran Chromium beside storms |

Disjoint cores within `go test` were the other option for the last. Half of the machine would then idle whenever either kind had finished. A simulation loses nothing by waiting, so a priority protects the tests in real time at no cost.

The client stays committed, since `go install` needs it.

The first full run took 1,674 s on 32 cores, against 1,942 s before, with three more scenarios and the sweeps of lodging added. The longest lane took 558 s, of 1,689 s for all four, and the scenarios 864 s. It showed two unrelated failures at once.

## Two tests with one port

Two tests of the guides once failed together, since six ports that they had been given were taken before their replicas started. All tests of that package counted upwards from one random port, which we thought was enough.
But a marked test runs in a process of its own, which drew its own start. By our estimate the two ranges met in one run of ten. We did not see who held the ports, and know of no other user of that range.
A test now holds the UDP port of the same number until its process ends, so the kernel keeps the reservation for all processes. No assertion changed.

## A tap that missed, and a race in a stand-in

The next full run had two other failures, both of tests that had passed twice.

- A browser test tapped a button on the first screen, and nothing happened. It takes the button's place and then taps there, and the page changes its height when the client arrives. We infer that the tap missed, and did not reproduce it. For a while such a tap was aimed again. Now [the page keeps still](bugs/page-moves-under-a-finger.md), and the tests tap once.
- The stand-in for an office in `publictest` gave out its own slice of slots, which a test changed while an abandoned request was still encoding it. It now gives a copy, as a real parent does.
