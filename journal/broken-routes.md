# Lasting broken routes

## The problem

Earlier storms cut whole machines, and mended every cut within seconds. So they missed [stalls](bugs/broken-routes-held-every-count.md) that take only one or two routes which stay broken. The aim is that everything goes on while a majority of each office can reach each other and their clients.

## The storms

`TestLastingBrokenRoutes` takes a federation of two to nine offices, with three or five replicas each, through these steps: keys, voters, a look-up and an order at each town, the close, the seals, a return at each town, the returns at the district, and the certificate. Each step must end within 45 s. A request has ended only when a majority has confirmed it. No voter may go unserved, and the usual promises are checked after every turn.

Routes break before or during each step, and none is mended until the certificate is served. `world.Routes` first draws for each office a majority, its *core*. Routes within a core hold, and so do those from a core to one majority of each other office. Officials reach only the core. Each voter reaches some majority, not always the core. Any other route may break: in one direction, in both, or with a refusal that the sender hears of. One strike in ten kills a replica outside the core instead.

## What they found

| Seeds | Failed | Cause | What became of it |
| --- | --- | --- | --- |
| 1 to 100 | 2 | Not traced. They passed once [a candidate that cannot win](bugs/half-connected-candidate.md) gave way | |
| 1 to 100 | At least 3 | Routes broke before the offices had formed | Not fixed: see below |
| 1 to 100 | At least 4 | The test wanted the seal from the core, and another majority had it | The test now asks as a reader does, for any majority. It also became stricter: one replica's confirmation of a request had been enough |
| 1 to 200 | 23 | The leader had no route to a replica of the core | [Fixed](bugs/stranded-follower-held-up-officials.md) |
| 1 to 2,000 | 5: seeds 822, 1216, 1493, 1601 and 1915 | The leader counted on a follower that could not hear it | [Fixed](bugs/deaf-follower-passed-for-present.md) |
| 1 to 2,000 | 3: seeds 1161, 1403 and 1766 | The leader had left out keepers that its successor needed | [Fixed](bugs/leader-left-out-running-keepers.md) |
| 1 to 2,000, with deaths added | 0 | | |
| 2,001 to 4,000, with look-ups added | 0 | | |

The command is `go test ./internal/lab/simulation -run TestLastingBrokenRoutes -routes 1-2000`, which takes about 28 core-minutes. The causes of those eight were read from their routes and statuses, and each cause has a test of its own that fails without its fix. The last run of the first 2,000 was of the code of 51c50da6, but for one later condition in `mayBeReached`: it now protects no keeper of an office that is left out.

The second 2,000 ran once, with the two fixes that came of ten storms and some single cases on real processes: [a lead that bounced](bugs/lead-moved-for-served-clients.md), and [an extension that waited](bugs/extension-waited-for-a-stranded-follower.md).

## A stranded follower

| Option | Of those 200 seeds, failed | Verdict |
| --- | --- | --- |
| Do nothing | 23 | |
| Hand over whenever a follower could take a stranded replica in | 4, since offices above the towns waited for relays that they do not have | It broke `TestOneBadLinkUnseatsNobody`, rightly: a handover voids runs, and near the close it costs 24 s. The code is today's, with `isStranded` true of every replica that is not linked to the leader |
| Hand over only if the stranded replica has an errand to pass on | 2 | A replica that has not applied the close refuses a return as early, and so never passed it on |
| Hand over if it has any request that it cannot confirm | 0 | Taken |
| Hand over only for a request that its sender keeps repeating | Not run. Of seeds 2,001 to 4,000, none | Taken later, since the row above [let the lead bounce](bugs/lead-moved-for-served-clients.md) |
| Have peers forward the leader's messages | Not built | Links prove the sender only hop by hop. Each forwarded message would need a signature, and a liar could replay a dead leader's heartbeats |

The successor must be in a majority whose members all hear each other. To count the peers that it hears is not enough with five replicas: the leader and its successor may each miss one, and only the one in such a majority can be needed.

## What the storms leave out

- **Starts.** The offices form before the first route breaks, and no replica restarts. A start must find out whether its disk is old, which takes whole keeper offices and not only majorities. A broken route counts there like a dead replica, so this is *restart-waits-for-witness-office*. To go on could lose ballots.
- **Other commands.** The storms have no extension, admission, withdrawal, amendment or declaration of failure. Each was given once on real processes, to offices with a stranded follower and a leader out of reach, and ended within 16 s. There `list` took 25 and 45 s, which was not traced.
- **Paths through a third machine.** If two offices are joined by only a single pair of replicas, nothing forwards between the rest.

## Noticed

- Followers keep an order to leave out a keeper that their leader has refused as needless. If that keeper dies later, they say that they reach enough keepers, and the leader hands over. That ends the order's occasion, so the office waits without a leader, where it would have waited with one.
- `TestKeeperThatIsBackReplacesTheLastByNoOrder` passes only because the leader first proposes a list that leaves out the last of the returning keepers to answer. If it proposes their office's return instead, the order is neither refused nor carried out.
