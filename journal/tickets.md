# What a ticket promises

## The problem

A voter who has a ticket is to be served or listed. But a door gave the ticket when only its own disk had her join, and a close reads only a majority's. So a door that was [cut off, or lost its disk](bugs/cut-off-door-hid-its-voters.md), took its voters with it. No door can know in time that it is cut off: in the script the twenty voters come within two seconds of the cut.

## The options

Only the last was built, so the others have arguments and no numbers.

| Option | What speaks against it |
| --- | --- |
| The close waits for the guestbooks of all replicas | One dead replica would hold every total until the hard stop |
| A seal has a mark if a replica's guestbook is missing | A replica that has been silent since the morning may have given tickets all day, so every town with a dead replica would doubt its result. It does nothing for a lost disk or an added door |
| The door publishes its guestbook when it is back | The seal has been signed by then, and a lost disk publishes nothing |
| The ticket waits until the log has the join | It costs no message. But the ticket would come after 2 s or more, and most voters would never get one. The leader tells a reloaded page from a second device by its ticket, and a voter without one reports her whole break as time for which she was kept out |
| **The ticket waits until a majority of the guestbooks has the join** | It costs the acknowledgements |

## What it costs

`TestWhatAVoterCosts` counts events over all machines. Its old limits stand for the figures before.

| For each voter | Messages: old limit, now | Syncs: old limit, now |
| --- | --- | --- |
| Village | 92, 92.75 | 12, 11.38 |
| Town of ten voters a second | 5.1, 7.04 | 3.3, 3.34 |
| The same with six keepers, up to last call | 12.8, 14.58 | 3.9, 3.93 |

A busy door sends its joins in groups, which share an acknowledgement. An added door used to send each join to all replicas a second time, and no longer does. We did not measure a rush on real processes. Those messages have since been [won back](packets-of-a-voter.md#joins).

A lone replica no longer dates a wallet. Its voter keeps her date in two other ways: her device remembers when she cast her choices, and the office takes her as punctual once that replica has handed in her join. She loses it only if she has stopped trying over two minutes before last call, that replica never comes back, and she returns after the closing time.

## A firewall that refuses voters

The finding was a town with two voters a second, whose firewall reset their connections from 6 s before last call until after the close. Its seal had no mark. In that script a voter is connected when the firewall comes down, and her packets stop. That is a [faint sign](faint-signs.md#a-mark-under-every-plan), which now marks the seal under every plan, and which a door [now notices in every state](bugs/last-voter-was-cut-off-unnoticed.md).

If nobody is connected, the seal still has no mark. We claim that no evidence can exist then, and [this script](scripts/firewall-on-a-quiet-moment.py) shows why on real processes. Towns A and B serve thirty voters each. A firewall then refuses the voters of A, ten of whom begin in time and stay. Nobody more comes to B. A third town probes all their doors every second.

| From then until after the close | A, behind the firewall | B, on a calm evening |
| --- | --- | --- |
| Packets that the firewall refused | 411 | 0 |
| Packets from the voters' network that reached a server | 0 | 0 |
| Probes from the other town that were answered | 48 of 48 | 48 of 48 |
| The seal | On time, no mark | On time, no mark |
| Notices afterwards | 10 | None were looked for |

The two towns get the same input, so a rule that marks A marks B, and with it every town whose last voter comes before last call. New evidence would have to come from a machine, and there are three kinds.

1. **Another office.** Its probe does not come from the voters' network, so the firewall lets it pass, as the table shows. A probe would find a different fault, a firewall that refuses new connections from everybody and leaves the links between offices up. That probe is not built.
2. **A voter who has finished.** The office could keep her connection half open, or ask her device to stay, and probe it later. Behind the firewall the probe gets no answer. But neither does it if she has closed her laptop, which on a calm evening she does. Her silence is therefore no sign, and to count it would be one more guess. Only an answer is a fact, and that can end a doubt but never raise one.
3. **A voter who is kept out.** She knows, and could tell another office. But the firewall may refuse her there too, and a town would then have to believe any resident who says so, through a path that it does not have today. Her word does reach the record afterwards, as a notice.

So what remains is the [first limit](two-runs.md#the-two-limits), and the result claims no more than it knows: the seal says when its last voter was heard, and the notices stand beside it. With the default times such a firewall must stay wrong for over eleven minutes to cost a vote. Nobody else has checked this argument yet.
