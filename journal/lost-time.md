# The close makes up lost time

Superseded in part: [owning-up](owning-up.md) replaced what a seal may say.

It replaces the stamped tickets, the note of the line and the fixed wait in [close.md](close.md). The first sections are of 0.7.0. [One rule, once voters can lodge](#one-rule-once-voters-can-lodge) is current, and replaces [roll-call.md](roll-call.md).

## The problem

In 0.6.0 a voter was punctual only if a working door had said so, and an office waited 5 s after a fault. Every kind of trouble near a close found a gap in that.
A pause of 7 s turned away 273 of 715 while the seal listed none. One silence at 20 s made a client so patient that a failover 100 s later stranded 9 or 10 of 40.
The cause was the same each time: the client's back-off and the office's wait were two rules that nothing tied together.

## What we built

- **One function.** `timing.WayBack` is the pause between two rounds of dials, plus the time to pass a silent minority, plus one connection. The client searches by the same `Pause` and `Gap`.
  A property test plays 3,000 outages of up to 100 s against the real dialer, and holds each return to the bound.
- **Each door reports its own trouble,** as a span: paused, restarted, turning dials away, or without a leader. Spans merge if the second begins before the first one's voters can be back.
  The office's trouble ends when a majority of doors serve again. It begins when the *last* door failed, because one working door ends a search. So two replicas that restart
  and know nothing do not cost the longest wait, if the third knows that the outage took a second.
- **The voter's word is taken.** A ticket only gives the time back for a reload.

| option | what came of it |
| --- | --- |
| The leader polls its doors from last call on | Not built. It is 160 messages an office for nothing, when all is well. Doors push, and only while they are in trouble |
| Count the relays in "serving" | Not built. Voters stay connected while relays are down, so they are counted anyway, and an empty village would wait for nobody |
| A voter who is told *closed* asks again | Too late by itself: the office refuses and closes in one turn. The door now asks again at once for a first join that seems late, which costs that voter one round trip |
| A frame that corrects the wait, in place of a second join | Not built. It saves that round trip for about 20 lines and a new frame |
| The time in the log as a floor | Not built. It needs an entry every few seconds, and misses a clock that is slow by less than the outage. The log has a bit for each slow clock, and changes only when a clock does |
| Back off for 30 s, whoever you are | In `ticket-holders-miss-the-close`, an outage of 20 s with 30 s of overtime, 106 of 552 met the hard stop. With at most 6 s for a voter whom the leader had answered, 25 and 34 did. With 6 s for any whom a door had taken, none did |

A killed leader hangs up on its voters, and a silent one keeps them for up to 3 s. A follower can tell the two apart by whether its link broke. So the first costs the close 2 s, and the second about 5.

## What failed on the way

- **Waiting out the whole way back can reach the hard stop with a full batch in line.** The final batch now starts 5 s before it, whoever is still expected.
- **A paused door dated latecomers 2 s early.** On waking it took its leader's time from messages that had lain unread, and it took the pause for a round trip, which it then counted
  two and a half times. Both put five latecomers into the seal's count. On a starved machine each rejoin could also date a voter earlier, so a ticket now moves by at most 300 ms of such a guess.
  Applying that cap to the visit as well stranded a far voter who came back exactly at last call.
- **A round that skipped a replica, because an old dial to it was still open, and then paused 7 s.** One voter of 688 was in no count, on a machine with twenty times more work than cores. Such a replica is now dialled again first.
- **A restarted door with a slow clock** believed that voting had only just opened, and so reported no outage. It now goes by the office's time.
- **An outage that no replica sees.** If only the voters' network fails, the office is calm throughout. In the simulator 22 to 33 of 70 were then turned away. Three newcomers in a row who say that they
  were kept out now count as trouble, and all 70 are served. They may be lying, so a leader believes that twice.
- **A leader killed during the way back from a long outage** began that whole wait again, and two of `storm.json`'s offices stayed open until the hard stop. Such a failover turns nobody away, so it now
  merges with nothing. We tried the same for a leader that falls silent, and three of those in a row stranded 35 of 70. An office that is not large also halves the longest pause, since restarted replicas must assume the worst.
- **A late message set the office's time back for good,** if one replica was dead and one clock slow: the slow clock gave no floor to return to. In `skew-dead-from-start` 24 latecomers got tokens once, and a test with
  messages 1 s late left the time 1 s behind. A replica now returns to the latest time that was agreed, as far as some clock allows. It forgets that after a minute, so that clocks can be corrected.
- **A voter who hung up in another lane's run was in no list,** being neither connected nor yet away. A close now counts those too.
- **`overtime` on too few cores.** It takes about 290 CPU-seconds, with 38 s of voting. On 5 and 6 cores its simulated voters stood still for up to 7 s, and a hamlet closed without those who missed the 2 s after a failover.
  In the simulator the same kinds of fault lose nobody in 200 seeds. The scenario now has 16 cores.
- **Beats that came late by design.** The door reckoned a beat from the connection's age now, and the voter from its age at the last frame. Two beats of slack had hidden the difference.

## Figures

Single runs on real processes, on a shared machine of 32 cores. None had a violation. The scenarios have 30 s of overtime, but for the last two.

| scenario | voted | in no list | the seal could count |
| --- | --- | --- | --- |
| `paused-across-last-call`, `office-dark-across-close`, `restarted-door-gives-no-ticket`, both slow clocks | all 688 in each | 0 | |
| `ticket-holders-miss-the-close` | all 552 | 0 | |
| `overload-at-close`, one core a replica | all 52,801 | 0 | yes |
| `molise.json` | all 128,185 | 0 | yes |
| `surge-across-close`, one core a replica | 137,287 of 142,139 | 2,779 | no |
| `stale-line-note` | 114 of 171 | 3 | no |
| `long-line-failover` | 200 of 11,619 | 11,419 | no |

Molise on 14 cores that other work also used collapsed: its voters ran 137 s late, and 1,987 violations were reported. That run shows only that an office cannot count voters whose own devices send nothing.

A door now sends each beat within 50 ms of its time, where it looked every 200 ms, and a new connection's beat is 500 ms, where it was 300. A voter leaves after 750 ms and half a round trip, where it took 800 ms and a whole one.
By arithmetic that is 150 ms sooner on a line of 200 ms. We have no clean measurement of it. In three pairs of runs of a shortened `silence.json` on a loaded machine, the faulted p99 was 27, 36 and 1.77 s with a look every 100 ms and a whole round trip, and 10.4, 2.17 and 2.23 s as it is now.

## What it costs, and what is left

- After a long outage the final batch and the seal wait for up to 19 s, or 35 s at a large office, though the last voter may be back after two. The office cannot know.
- A failover at the close used to cost nothing where the log's note showed an empty line. It now costs 2 s.
- A voter who lies can come late while an office makes up time. One lying door can shorten the wait to 2 s, by reporting that it was serving.
- If the voters' network is still down at the closing time, the office closes and does not know.
- With an overtime shorter than the way back, the seal says *uncounted*. `stale-line-note` and `long-line-failover` have 3 s and 10 s, and must end so.

## Slow lines

`checks/slow.json` has round trips of up to 1.5 s. It left punctual voters in no count on four seeds of four, for three reasons.

- **Only one dial of a round was given more than 3 s,** and such a voter needs 4.5 s. If that dial met the dead replica, the voter took up to two minutes. A client now learns its line from how long a refusal takes,
  and every dial of a small office's first round has 5 s. That costs 3 packets in the first ten seconds of a silence. By itself it made 4 runs of 10 pass.
- **A paused leader shortened the way back when it woke.** Its door dated the trouble from the pause, the others from 1.5 s before, and the latest date counts. It now dates it as they do.
- **The way back allowed for ordinary lines only.** The leader adds four times what the slowest line of its term takes beyond 0.3 s, up to 6.8 s.

With all three, 20 runs of 20 passed. In `rush.json` on a crowded machine, a voter who began 2 ms before last call was dated after it, and missed the final batch. A first join that is dated up to 0.2 s late now has that batch run again.
Counting such a voter as in time everywhere was tried, and told true latecomers *stranded*.

## One rule, once voters can lodge

### The problem

The close had been built for voters who wait in line, and [lodging](pool.md) was first put under it. Its roll calls cost an entry whenever the line changed near last call. The rush's total took 5 to 19 s, where it had taken 2 to 4. Many runs with faults sealed "could not count", and liars could feign an outage at an idle office.

The slow totals were dropouts, it seems. The old signs compared those who had just been lost with those who were still connected, and after the last batch nobody is. We did not trace that in the old code, but the one run that showed it stopped doing so with the new signs.

### What we built

- **A ledger with two columns.** Time that the office knows it has lost is *owed*. Time for which it has only the word of voters or of one door is *in doubt*: it is made up for at most 100 s, and never shows in a seal. That one bound ended *door-feigns-blackout*, and with ten minutes after last call it makes a doubt harmless by itself.
- **A pulse** in the log, only for news. A calm office logs one for each last call, and one in trouble one every 2 s.
- **The log gives no voter a claim to be waited for.** The pulse says "heard" only while no punctual voter is left, so a new leader either has nobody to wait for, or takes everybody's word again.
- **Each missing voter counts as its share of its company.** Three dropouts of a batch of 35 are a twelfth, however empty the office is afterwards.

| Option | What came of it |
| --- | --- |
| A pulse every half second, with gaps as the only sign | Not built. It is about 130 witnessed entries for each last call, at some 10 ms of CPU each |
| Drop the door's diary | Not built. Without steady pulses, a restart of 1 s would cost the longest way back, 19 s. The diary is an unsynced write each second |
| Log the size of the line for the next leader, as before | The leader names up to 64 voters to the other replicas instead, in a note. A restart of all forgets them, which ended *leavers-pass-for-an-outage*. It also leaves a failure of the voters' network unseen that begins with that restart |
| Arrivals that stop against the forecast | Not built. In a third of the random closes the crowd stops 12 s before last call with no fault, and each would then close late and admit liars |
| List only the held as not served | Not built. It would leave out punctual voters who gave up in line |
| Wait for no voter who drops out twice | It failed `TestALaneDoesNotCloseOnAPunctualVoterWhoIsLodging`. Such a voter gets 3 s, where it got 5 |
| Delays for voters who keep leaving runs | Deleted. They lodge after the second, so no delay could be earned |

We had hoped to keep one sign of a blackout. Each was switched off in turn, for the 49 tests of blackouts, and for the 32 of the random closes 17 to 500 in which the voters' network fails like a proxy.

| Without | Tests that fail | Closes with a punctual voter unserved |
| --- | --- | --- |
| Nothing | 0 | 0 |
| The silence of the other offices | 10 | not run |
| Packets that stop | 7 | not run |
| The voters of a failed door or leader | 4 | not run |
| Connections that close | 2 | 7 |
| Of those two, only lodgers whose answer had been sent | 1 | 1 |
| The word of newcomers | 2, but `TestLiarsCannotFeignAnOutageAtAnEmptyOffice` passes | 0 |

So all stay. The last row is a true conflict, since a liar at an idle office sends the bytes of a voter who was kept out. The word now counts only if the wait began within the lull, and no closing time has passed since.

### Figures

A small rush on real processes: eight towns, 150 voters a second for 20 s, the voters of `rush.json`, and five cores of a busy machine. The old build is e81d3554. The new one has other changes too.

| Seed | From the closing time to the total, old | New | Voted, in both |
| --- | --- | --- | --- |
| 1 | 17.62 s | 0.76 s | 3,000 of 3,013 |
| 2 | 0.69 s | 0.66 s | 2,985 of 2,998 |
| 3 | 0.63 s | 0.68 s | 3,060 of 3,074 |

In a full rush some dropout will come back just before the closing time and vanish again, so we expect about 3 s more there.
One city with 1,900 voters a second for 12 s, twice what those cores serve, drained: 22,085 of 22,426 voted, the rest had dropped out, and the seal could count. The total took 25 s, since a large office owes a long way back.

The package `line` has about 3,350 lines. It had 3,819 in 0.8.0, and 4,625 with lodging under the old close.

### What went wrong

- **Lodgers who had their receipts, and whose goodbyes were lost, made an outage certain.** They never came back, so the office waited until its hard stop. They now raise only a doubt, and an outage ends once half of those are back who lack an answer.
- **"Two doors have seen it" was no proof.** A lying door and one sleeping phone would do. Three must now remain without any one door's word. A door could also have filled the line with forged joins, so the leader checks one in sixteen.
- **A slow voter dials every replica, and hangs up on all but one.** Four of them passed for a failing proxy.
- **A door that restarted just after it was asked about last call never answered.** The hearing then came 2 s after the closing time, and liars voted (seed 499).
- **A ticket from before a question's opening made its holder punctual for it.** An honest voter who came back only after the closing time was served, if the office was making up time. Such a ticket no longer counts there. That alone turned away a voter who had also come while the question was open, since a ticket kept its first date. So the door moves it up.
- **A lodger's hanging up is still judged by its timing.** We also counted one that came sooner than a round trip after the answer, since it could not have had it. On real processes ten of the last lodgers ended so, with their receipts, and the total of `relay-restart-slow-links` took 30 s. Seed 1 needs it, so it now counts only beside another loss, since which nobody has spoken.

### Those who leave before a failover

At first only the leader's memory had them. Their two tests still passed, since their twelve voters were now held. With a full pool none of the twelve was listed.

| Option | What came of it |
| --- | --- |
| Tell the followers in a note | Not built. A restart of the whole office forgets it |
| Log only those who leave | Not built. It misses those who give up while the office is down |
| Log them only beside another entry | Not built. Where voters wait, the next entry can be 10 s away |
| Look once a second, and log those who have left or waited in an unhurried entry | Built. The script `waiters` shows that a prompt lodger and a full batch cost no entry, and that a voter who keeps leaving costs two |

An office whose voters wait for their batches pays for it: about one entry and one sync a second at each replica, and 136 bytes for each such voter. Release 0.8.0 had one every 0.8 s wherever voters came.

A waiter also counts as met. Without that, a punctual dropout who came back just after the closing time was served if the leader lived, and refused if it had changed. So only those are logged whose word was taken, or a liar who had been refused could ask again a second later.

### What is left

- A punctual voter who comes after the hearing takes it out of the log until it is served. A failover in that moment lets liars in for a way back, which 0.8.0 did not.
- Three voters who stop their packets at the leader's door can still hold a quiet office until its hard stop. [limits.md](limits.md) says why that is not mended.

## What a seal may say

A seal called the whole roll uncounted whenever the hard stop came while time was owed. Three voters who stopped their packets could bring that about. So could short outages in a row, since they add up to the longest way back: with 30 s of overtime, six tests of six sealed 180 uncounted with every voter served. Each such seal can make a result say that the outcome could have changed.

Before notices, that word was all that stood for a voter who had been kept out. Now `uncounted 0` claims nothing, so to leave the word out is never false, and to say it can be.

| Option | What came of it |
| --- | --- |
| Ask for a floor of missing voters, and not three | Not built. It only takes more accomplices |
| Treat every blackout as a doubt, which ends after 100 s | Not built. It would delete the certain blackout, but close on a town whose network the office can see to be down |
| A blackout keeps the lane open, and never shows in the seal | Built (f3e9ffd8), and [replaced](#a-grave-blackout). A town whose network truly stayed down had only its notices |
| Say *uncounted* only if the last trouble ended within 5 s of the hard stop | Not built. Of the six tests it mends two. It is also silent about a city whose crowd is still coming back 10 s after an overload |
| **Say it unless the office has since served for 5 s without a punctual voter coming** | Built. A pulse carries that to the next leader, and a later punctual join takes it back. A calm office logs nothing more |

A client's pause is at most 15 s at a small office. If K voters are still out, a spell of 5 s passes without one with a chance of about (2/3)^K, by arithmetic. So those who are left with only a notice are few. The rehearsal's checker allows none, and so would report such a case.

**Credentials that leave in turn** held an office for 347 s. We had seen no limit that would spare an honest long line. One on *when the join came* does: a line that is long keeps its connections, and an overload is owed time, from whose end the 100 s count. A voter who loses its connection after that is still served while the line keeps the lane open, and is otherwise listed.

### A grave blackout

To keep every blackout out of the seal took back a promise of 0.8.0. A notice needs its voter to get through within a day, and meanwhile the result says nothing of a town that was cut off. Two tests set the task. In one, five voters are truly cut off, and the seal must say so. In the other, three or eighteen feign it, and it must not.

| Sign | What came of it |
| --- | --- |
| More are cut off than can collude: eight, or a floor | No number alone will do, since five lies between three and eighteen |
| The missing come back after the hard stop, and say so | The seal is made by then, and liars can say the same |
| Another office dials the voters' port | Not built. It would show the office's own uplink, as the silence of the other offices does already, and nothing of the voters' provider |
| Nobody gets through once last call is 5 s past | It tells the tests apart, and colluders cannot keep others from coming. But at an idle office three would be enough again |
| **Five are cut off and nobody gets through, or twenty are cut off** | Built, with no change to the pulse's format. Five is the most that the old test allows, and twenty is the smallest floor |

Both limits are real. Five who feign at an office to which nobody else comes send it the same packets as five who are cut off: none. No rule can give those two different seals, and `TestFiveVotersCannotHaveTheRollOfAnIdleOfficeCalledUncounted` is marked for that. A true outage below the limits leaves only notices, where 0.8.0 said from three on that it could not count.

A failover errs towards *uncounted*, unless a quiet spell is in the log. The next leader does not know who else got through, and takes all whom the pulse names as cut off, even those who hung up.
