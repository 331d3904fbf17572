# Measuring unlinkability

Superseded in part: the early leaks are of protocols that [one-connection](one-connection.md) and [one-round](one-round.md) replaced. The method is current.

[docs/evidence.md](../docs/evidence.md#measured-privacy) has the method and the current results. This is how the measurement
was chosen, and the leaks that it found. Unless a rehearsal is named, figures are from
`go test ./internal/lab/unlinkability -v`, in simulated time. The first three sections are of today's design. The rest are of
the designs in which a voter had a second connection, to a relay. Their tests are at `08fa210`.

## Ranks, not only hits

Counting how often an analysis names the right voter misses one that narrows 100 suspects to 12. So the score
is the rank of the true owner, against its exact mean and variance under a random assignment. The first leak
below raised the hits only from 6 to 8, which is noise, while the ranks stood six deviations out.

A control is needed for each analysis, because a broken analysis also does no better than guessing. Controls
wrap the real relay or client in the test, so neither has a switch that turns a defence off.

## One connection

Release 0.5.0 passed all nine analyses, and still broke the promise in ordinary use. Each of its leaks lay in what a voter did after
the vote that the tests recorded. The second column comes from a review of that release, in smaller votes than ours.

| leak | 0.5.0 | what replaced it | now |
| --- | --- | --- | --- |
| "Check the count" named the token through three relays, and the gaps gave the round trip | 89 of 216 linked, 6 by chance | A voter fetches its whole batch from its own office | as by chance |
| A question was answered later, with a token of the first batch | 62 of 70 linked | A question that is left out has no token, and needs a batch of its own | as by chance |
| A relay counted proof queries, and so knew who had chosen | every chooser named | A skipped question has a ballot and a receipt, and is checked like any other | nothing to count |

What became of the nine:

| leak | now |
| --- | --- |
| 1, address | The office holds every deposit by name, so it also tries its keys on them. The control gives it the mix key, which links every ballot. That is what collusion costs |
| 2, choice of relay | No voter chooses one. What is left is that no ballot is seen apart from its batch |
| 3, order | It is now the order of the spare. We added the order of places, since a relay gets the deposits in it |
| 4 and 5, leaving and returning | The office now sees who leaves, and a returning voter asks by name. So the checks that it cannot tell who left are gone, with those of shares and of when keys come. Both analyses remain, and have no late ballot to use |
| 6, a token used again | A hash token depends on its run, so a reused seed would not show. The vote has a second question with nine options, whose tokens are Ed25519 keys |
| 7, the relay and the log | As before. The analysis of an accomplice's receipt is gone, because a relay can no longer have two ballots bundled by themselves |
| 8, fetching a proof | The attack on 0.5.0 above, against the real handlers |
| 9, a small batch | Also for one question of a batch, since each has its own members |

The trials of outages looked for a batch that was split, which a spare cannot be. The danger is now a batch that is read twice. We first meant to look for
two readable batches that differ by a few voters. The test asks for more, that no voter is in two at all, since a large difference still narrows the field.
The office is counted as reading a batch once any of its replicas has received the spare and any has received the key, even if that one dies at once.
A storm's random faults can miss those few milliseconds, so four in ten of those messages also bring a fault.

The first run of three large votes, at `72afe14`, had one figure that looked like a leak. The timing of queries named 91 owners with seed 8, against 66 by chance.
Its z was 0.5, and the other two seeds gave 62 and 66. The queries hold no token, so we take it for luck among some fifty figures.

A control with a floor of 1 did not run, because voters refuse a roster of under 20 whatever the manifest says. It now has a floor of 20 against 30.

## The client's proofs

An honest office never sends a false proof, so the simulator's votes cannot show that the client refuses one. `voter`'s tests play the office by hand,
with all its keys. They try 21 frames that are no proof, each with and without a reload, and then offer another run. The client refused them all. We then took out six of
its checks, one at a time, and each time a test failed.

Two faults were in the second opinion on a refusal. While the other replicas chose a leader, the client came round to the one that had refused, and took its word twice.
And a refusal that another replica had contradicted came back if the voter's own network then failed. The client now dials the first replica no more in that visit, and
forgets the refusal once it is queued.

## Found: the time at which a key comes

The relay hid who returned shares, and sent each rebuilt key at its next 50 ms tick. We had taken the tick to
be blur enough. But the office knows every round trip, so it knows when the twelfth share is due. A key that
comes a tick later says that one of twelve known members has vanished, and a late ballot is then likelier theirs.

A vote of 1,200 showed nothing (z = 1.6). It took 15,000:

| | z, seeds 1 to 3 | invitation to bundle, mean | 97th percentile |
| --- | --- | --- | --- |
| keys on 50 ms ticks | 6.2, 5.3, 5.5 | 1.13 to 1.14 s | 1.21 to 1.25 s |
| keys at a time that the status states | 1.0, −0.6, 0.2 | 1.14 to 1.15 s | 1.26 to 1.32 s |

The stated time is what four members in five need to answer. Nearly every key has twelve shares by then,
whoever has vanished. It costs little because the hold that follows was waiting for the same slow members to
reach the relay. Waiting for the slowest member would close the last gap too, but would add most of a round trip
to every run with a silent dropout; we did not measure that.

The small vote cannot see this leak, so the test also checks directly that keys come at the stated time.

## Found: a fallback relay's hold was too short

With relays that were only killed, all was well: a closed connection moves every member at once. With power
cuts, members notice after a timeout that grows with their own round trip, and then dial. That spreads them over
about eight round trips, and the fallback held for two holds, which can be under four. The slowest missed the bundle.

With a relay losing power every 4 s, and 6,000 voters:

| holds at a fallback | z of "the slowest cast the last ballots", seeds 1 and 2 | ballots on time that came with fewer than 10 |
| --- | --- | --- |
| 2 | 10.5, 7.0 | 42, 36 |
| 3 | 4.2, 2.6 | 10, 21 |
| 4 (chosen) | 3.9, 2.5 | 13, 6 |

It delays only runs whose relay has failed.

## Found: a batch split between relays

With four holds, three votes of 12,000 at `6a29178` still gave "the slowest cast the last ballots" 22 hits
against 2.8 by chance, in batches whose relay failed. That figure hangs on a few batches: just before the change
below, the same seeds gave 3 against 1.1, and 16 ballots on time that came with fewer than 10. So we listed the
bundles of each such batch, in six votes of 4,000. Of 38 batches, 6 were split, and each had a member at 1.5 s:

- In one, the first relay came back between the fast members' dials and the slow one's.
- Five met several outages and ended at their first relay again. Four holds of such a batch are about 20 s, long enough for the
  fallback to fail too. Back at the first relay it got the short hold, or only the stragglers' tick.

| option | why, or why not |
| --- | --- |
| The office tells the first relay when a run begins | Not built. It helps only the first relay, and the message can be lost or outlive a restart |
| The outcome names a relay | Not built. That relay can fail after the outcome, and the outcome is a stored format |
| Everyone gives up on a relay at the roster's pace | Not built. The slowest comes no sooner, and the dial still spreads them |
| Each watcher says when its batch set out, and how far it may be spread (chosen) | No new message, and it works at every relay. By its word a liar can slow only a run that has moved, or whose relay started or paused in the last minute |

Large votes see too few such batches, so `TestRandomOutages -trials 100` makes only those. Split batches of
100, and the median from invitation to receipt:

| outage | slowest at 0.2 s: before | after | slowest at 1.5 s: before | after |
| --- | --- | --- | --- | --- |
| one relay stops | 0, 5.9 s | 0, 5.5 s | 0, 26 s | 0, 19 s |
| two stop | 5, 6.3 s | 0, 6.4 s | 17, 29 s | 0, 26 s |
| three stop | 46, 7.6 s | 18, 11 s | 49, 29 s | 21, 34 s |
| one is paused | 25, 5.9 s | 4, 5.7 s | 39, 25 s | 1, 18 s |

The small cases showed two faults that the large vote does not reach. A voter with two dials under way waited
twice as long before the third, and fell 2.5 s behind those who had lost a connection. And a paused relay woke
to send the envelopes that it had, after half their senders had left; it now passes the whole run on.

## Found: cuts, short pauses, and the loss of every relay

That left three relays failing and short pauses, and we had never measured a cut. The simulator's isolation breaks every
connection that it touches, so we added a cut that only loses packets, which come again on TCP's timers. We also
began to count a token that reaches the office twice. Cuts proved the worst case by far.

| option | why, or why not |
| --- | --- |
| Every member acts as if it had the slowest round trip, so that any split is random | Not built at first, and later for envelopes alone (below). Handshakes cannot be slowed, so members still meet a cut in different states. Aligning the dials delays every run's shares, and puts all members as near the end of the hold as the slowest |
| The relay waits for every member | Not built. A member who vanishes after the vector would delay the whole batch, and junk can make up the count |
| The hold counts only time in which the relay ran and was heard, and a relay that passed a member on needs a later try (chosen) | Nothing waits when nothing fails. It costs an idle relay ten wakes a second, and a run three echoes each 100 ms and about ten more, whatever its size |

Split batches of 300, from `TestRandomOutages -trials 300`. Before is `60f5fe7` with the new test:

| outage | slowest at 0.2 s: before | after | slowest at 1.5 s: before | after |
| --- | --- | --- | --- | --- |
| three stop | 26 | 0 | 45 | 0 |
| one pauses | 27 | 0 | 1 | 0 |
| three stop or pause | 32 | 0 | 22 | 0 |
| cut from the office | 8 | 0 | 0 | 0 |
| cut from voters | 167 | 5 | 140 | 5 |
| the same, under 0.1 s | 67 | 34 | 1 | 0 |
| three of any kind | 88 | 15 | 81 | 9 |
| one stops near the close | 0 | 0 | 32 | 30 |

The median after one relay stops stayed at 5.5 s. After three it rose from 9.2 to 11.2 s, for the extra round, and after a
cut from 4.2 to 5.5 s. Near the close 1,004 of 24,000 voters were refused, against 1,005 before.

What we got wrong on the way:

- **A relay sent signs of life before it had read the watch.** A slow member took one for being admitted, and so understated to
  the next relay how long ago its batch had set out.
- **The witnesses were at first the two nearest members.** An office with a colluder as one of them could then tell from a
  silence that the other had vanished. They are now drawn at random.
- **We counted members who had cast, to see whether many were missing.** A batch of which half vanished with their tokens
  was then held into an outage of its office, and lost. The relay now counts those who have reached it.
- **Overload looks like a cut.** A rule moved a run when a watcher left after a late echo. With the capital's offices
  overloaded on 12 cores, it moved runs 226 times, and late echoes alone 33 times. Without the rule, and with an echo in any
  run taken as proof for all, 2 were moved. Removed in `9614a1f`.

We rehearsed the old and the new code side by side on a shortened `scenarios/capital.json`, on 12 cores of a 32-core Xeon VM busy with other
work. With room to spare the p99 was 3.39 s and 3.40 s, and in another run 99% of holds ended within 9 ms of their time. In a surge that overloaded both,
it was 13.3 s and 14.5 s. Where both collapsed, the new code served 12% fewer voters, and left 1.2% of ballots alone against 3.8%. We did not
find out how much of that loss is the longer holds and how much the echoes.

## Found: the close left the slowest voter alone

A close cut a failover's hold short, on the ground that a voter who is hidden among fewer is better off than one who is not
counted. The trials showed that the slowest voter mostly got the worst of both. Its ballot came alone and too late,
so the office opened it, refused it, and knew whose it was. The promises allow a refusal under faults, and never a link.

| option | why, or why not |
| --- | --- |
| The client sends nothing after the close, by its own clock | Not built. Clocks are wrong, and a batch whose replies were lost could no longer fetch its receipts |
| Keep back nine others as cover | Not built. They would lose their votes |
| Cut a hold short only for half the batch or more, and withhold the rest (chosen, `df4bb73`) | Only the relay knows that a batch has gone. The voter is told, and may send the ballot all the same |

A new kind of trial, with batches as late as the office allows, found one more cause. A relay that woke from a pause near the close
kept its run, although the nearer members had left for the next relay, and so the office saw their tokens twice. It now passes the run on.

| 300 batches each | split, before | after | voters without a receipt, before | after |
| --- | --- | --- | --- | --- |
| a relay stops near the close, slowest at 0.2 s | 0 | 0 | 982 | 982 |
| the same, at 1.5 s | 28 | 0 | 19 | 28 |
| a relay stops or pauses at the last moment, 0.2 s | 60 | 0 | 3,042 | 3,169 |
| the same, at 1.5 s | 68 | 0 | 68 | 102 |

In the third row the voters come after last call, and many miss the batch whatever the relay does.

## Envelopes that arrive together

Once voters dialled the relay early, the objection to slowing everybody to the slowest's pace no longer held for the
envelopes. A member now waits out its head start (`374eeb4`), so a short cut meets all of a batch's envelopes or none. Splits by
a cut of under 0.1 s fell from 34 to 3 in 300. With a member at 1.5 s they rose from 0 to 2.

We feared for `anonymity.alone`, since everybody is now as near the end of the hold as the slowest. `region.json` ran three times each
way, alternately, on a 32-core EPYC VM whose host was busy. In the calmest pair the p99 was 2.60 s both ways, and no ballot was alone. In
the others 0.003% and 0.16% were without the wait, and 0.02% and 0.03% with it.

On a machine that the capital's surge overloads, 0.56 to 1.03% of ballots came alone, where 0.01 to 0.53% had at `60f5fe7`. We guessed that the wait
ends late there too, and left it out whenever the hold showed lateness (`8eb9773`). Three alternating runs gave 0.15 to 0.53% against 0.19 to
1.09%, so we took that back. We do not know the cause.

## Found on real processes

The simulator has no processor to overload and no door to wait at. The checker's record of overloaded offices showed two more splits, and each
now has a simulated case.

- A member gave a silent relay as long as its last connection had taken, which included 3.5 s in the office's lobby. It left a paused relay
  after the rest, and cast alone. The roster's pace now bounds that time (`c80d489`).
- The outcome came after some members had given up their relay for want of news, and before the others had. The relay now passes the run on when the first of them leaves (`622803b`).

One storm in 50,000 then showed a cost of waiting for half the batch: a fallback relay with only five returning voters kept them past the close, and for
a minute more. The rule now applies only if a member is on time (`329b302`).

## With deposits

The same trials and seeds, 300 of each, before (`dd8f3e1`) and after (`f41bcc8`). Each cell is for a slowest member at 0.2 s, and at 1.5 s.
A split now means any bundle that lacks a member's ballot, where half a batch used to pass. Before, no voter was refused in any of these rows.

| outage | split, before | after | median, before | after | voters refused, after |
| --- | --- | --- | --- | --- | --- |
| one relay stops | 0, 0 | 0, 0 | 2.8 s, 18 s | 0.6 s, 9.7 s | 0, 0 |
| three stop | 0, 0 | 0, 0 | 9.3 s, 31 s | 0.6 s, 11.5 s | 6, 2 |
| one pauses | 0, 0 | 0, 0 | 2.5 s, 9.6 s | 0.6 s, 6.1 s | 67, 0 |
| cut from the office | 0, 0 | 0, 0 | 4.3 s, 9.9 s | 0.6 s, 6.1 s | 0, 0 |
| cut from voters | 3, 1 | 0, 0 | 5.6 s, 17 s | 0.6 s, 6.1 s | 97, 45 |
| the same, under 0.1 s | 3, 2 | 0, 0 | 1.1 s, 8.4 s | 0.6 s, 6.1 s | 70, 2 |
| the same, from before the invitation | 26, 76 | 0, 0 | 5.6 s, 17 s | 2.6 s, 6.2 s | 306, 42 |
| three of any kind | 15, 8 | 0, 0 | 4.3 s, 17 s | 0.6 s, 6.1 s | 81, 13 |

The medians flatter the change. A run now takes 0.6 s, and outages are drawn over 1.2 s, so about half come when it is over. That is why
new trials strike at the moments when ballots change hands.

The price is in the last column. A lost packet used to make a ballot late. Now it leaves its voter out, and in a town of 40 there is no second batch.

In three votes of 12,000, no analysis had a z above 2.2 before, or above 2.3 after. The late voters' ballots used to come apart from their batches, and now none of
35,873 does. So the analyses of late ballots had nothing to guess, and got the last four of each bundle. Their controls need voters who cast again.
The check that keys come at a stated time went with that defence.

The controls "without pledges" stopped succeeding, because the relay destroys the deposits of a run that it was told another story of. Pledges
still have two jobs. They protect a token that is cast outside the bundle, and they alone stop opened joins from being seated again.

Reading the new code for what still travels alone found four links, each of which has a test: a withheld ballot's second visit, a liar with a relay that
restarts, a spoilt reply, and a proof query on a voter's return. `490c0ff` answered them.

## The second review of deposits

Each of the four links is closed as it was played, and its test now has a control with the defence off. Three of the fixes are narrower than their cause.

| fix | what it misses | the smallest remedy that we see |
| --- | --- | --- |
| A deposit may not be older than its relay | The relay loses deposits in another way too: it forgets a run 30 s after its last watcher, and a leader can stall until then | Refuse a deposit whose invitation is 30 s old. Tried: the lie then fails |
| The same | It dates one voter's invitation. The others go on trusting a relay that has lost power for 2.5 s more | A margin of 4 s in that check. Tried: the lie then fails. The leader would have to pass over so young a relay |
| A random pause after a spoilt reply | A fresh pause each time hides one dial, but the shortest of 50 is close to none | Draw it once for each visit. Tried: the lie then fails |
| The first relay signs the spare | Only relays check that, after the entitlements are spent. A false spare used to cost a visit, and now costs the vote | Have every replica check the signature before it applies the entry |

We had measured the relay only against the order of the sealed log, and never against its counts. A relay that knows which members have a ballot in a
referendum reads their choices as a group. It knows that from the deposits, and a lying one can decide it. An envelope for every lane, chosen in or not, would stop the curious relay.

**An analysis of late ballots proves nothing once no ballot is late.** With the office watching who hung up, leak 4 still scored as guessing. So two analyses
are now told which ballots belong to members who vanished, and must still fail to find those members. The check that keys come at their stated time is back.

On seeds 4 to 6, no analysis had a z above 1.4, and none of 16,658 batches in outages was split. Waiting for deposits that are held up removed every refusal from the table above.
A lagging relay got worse: 780 voters were stranded in 30 trials, where it had been 293 in 11. Each time a void run's rerun took 54 of 80 voters, and left 26.

### Dropouts at the deposit

`TestQueueDrainsWithJammersAndDropouts` failed when the simulator rolled a dropout at every deposit, and the roll was cut to the first. On 40 seeds, with 23,760 honest voters, the change makes no difference.
At `dd8f3e1` a run's first *watch* stood in for the deposit.

| a dropout is also rolled | `dd8f3e1`: seeds passed | served | `d4a2a2d`: seeds passed | served |
| --- | --- | --- | --- | --- |
| at the cast, as it then was; now nowhere | 39 | 23,759 | 38 | 23,758 |
| at the first deposit | 39 | 23,759 | 37 | 23,757 |
| at every deposit | 36 | 23,756 | 38 | 23,758 |

Each failure is one voter. The three that we traced had been invited six or seven times, and ran out of time while backing off. The test's seed is a lucky one, and any change of timing may need another.

## The third review of deposits

`371de44` took up the first three remedies above, and blanks. Each lie now fails, and succeeds in its control. Two controls failed at first for a wrong
reason: a restarted relay answers no probe, so the liar's own honest code voided the run. The defended case had passed for that reason too. The liar now answers its own probes.

Two lies are left, since both are beyond a curious office: a first relay that keeps one deposit, and a leader that logs a false spare.

**A blank must also take as long as a ballot.** The simulator has no processor and no disk, so we found these by reading. Keys were made ahead only for
ballots, so each blank delayed the deposit. Only a receipt was saved, so the hang-up counted a voter's choices in disk writes, and an answered blank was claimed again after a crash.
All three now match. Checking a receipt's signatures still has no counterpart.

**The slow member was stranded by its early dials, and not by the outage.** With a final batch in reserve, the lagging relay stranded 2 voters where it had 2,392, and lost
packets still 17. Each was the member at 1.5 s, waiting for last call. It had been told to dial early twice by then, so it dialled at the invitation, and the final batch
does not wait that long. With no fault at all, in a town of 45, that happened for 12 of 16 closing times from 30 to 90 s. A held line now keeps a dial for the 6 s before last call.

One refusal is left in 1,800 trials of bad lines. Lost packets delayed a join, so the office took the voter's round trip for too long, and never invited it. The voter had 30 s
to spare, in which a fresh hello would have timed it again. We did not build that.

On seeds 7 to 9, with half of the voters dialling as programs, no analysis had a z above 1.5 over a whole vote, or above 2.5 in a part. None of 16,761 batches in outages was split.
