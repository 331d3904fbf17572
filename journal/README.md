# Journal

Each entry has one design decision: the problem, the options with their numbers, and what failed. An entry's figures are of the commit that it names. [performance.md](../docs/performance.md) has today's. An entry that a later one has replaced says so in its first line, and is otherwise left as it was.

Models wrote the code and this journal, and did every review and trial that it reports. Where an entry speaks of *the design* or *the prototype*, it means a plan or a trial program that came before the code, and is not in this repository.

[bugs/](bugs/README.md) has an entry for each bug. [limits](limits.md) argues those that cannot be mended, [collusion](collusion.md) those that take several liars or a thief, and [promises](promises.md) lists every test that was replaced, [contradictions](contradictions.md) how those between the documents were settled, and [earlier-checks](earlier-checks.md) the promises whose words changed up to 0.10.0.

## The protocol

| Entry | Subject | Status |
| --- | --- | --- |
| [one-round](one-round.md) | One answer from each voter, and one log entry for a run | Current |
| [outside-checks](outside-checks.md) | Where the proof that nobody voted, the check of a served page and the use of a proxy fell short | Current |
| [check-code](check-code.md) | The check on a second device, why it is no join, and forgetting the choice | Current |
| [own-receipts](own-receipts.md) | Seeds that tie a ballot to its voter, and three attacks on the check of receipts | Current |
| [lodging](lodging.md) | Two mixes for lodged ballots, and their place in the public record | Current |
| [encryption](encryption.md) | Encrypted ballots, their proof and their cost | Current |
| [avx2](avx2.md) | Curve arithmetic in eight lanes without IFMA, and quicker mixes | Current |
| [holders](holders.md) | Three other offices hold part of the keys | Superseded in part: [vote-secrets](vote-secrets.md) removed `--second-sum`, and [a deal now needs confirmations](bugs/lying-dealer.md) |
| [audited-closing](audited-closing.md) | A holder audits the closed log before it gives its share | Current |
| [mixer](mixer.md) | Getting a pool's batches recorded and mixed | Current |
| [shuffle](shuffle.md) | Power sums on a sparse ring | Superseded in part: [one-round](one-round.md) replaced its rounds and shares |
| [one-connection](one-connection.md) | A voter talks only to its own office | Superseded in part: [one-round](one-round.md) replaced its steps |
| [protocol-review](protocol-review.md) | What reading the protocol found | Superseded in part: its second half is of the protocol of 0.6.0, which [one-round](one-round.md) replaced |
| [unlinkability](unlinkability.md) | Measuring what a server can link | Superseded in part: the early leaks are of protocols that [one-connection](one-connection.md) and [one-round](one-round.md) replaced. The method is current |
| [pledges](pledges.md) | Relays promise to act on a hold or a void | Superseded by [one-round](one-round.md) |
| [deposit](deposit.md) | Ballots go to the relay before vectors | Superseded by [one-connection](one-connection.md) and [one-round](one-round.md) |
| [relay](relay.md) | A relay that held voters' ballots | Superseded by [deposit](deposit.md), and then by [one-connection](one-connection.md) |
| [dropouts](dropouts.md) | Shamir shares for the missing | Superseded by [one-round](one-round.md). A run still finishes without its dropouts |
| [round-trips](round-trips.md) | Shortening a run with two connections | Superseded by [one-connection](one-connection.md) |
| [tokens](tokens.md) | Tokens as trees of hashes | Superseded by [encryption](encryption.md) |

## The line and the close

| Entry | Subject | Status |
| --- | --- | --- |
| [pool](pool.md) | Who lodges, and how the office takes it | Superseded in part: [tail](tail.md) replaced its gap and its margin |
| [dispatch-lanes](dispatch-lanes.md) | Why a changed dispatch can neither stop a seal nor give two votes | Current |
| [rush-with-lodging](rush-with-lodging.md) | The rush before and after lodging, with the runs that failed | Current |
| [tail](tail.md) | Who waits longest in a rush, after a silence, and from the close to the total | Current |
| [close-by-gaps](close-by-gaps.md) | One list of interruptions, one rule for when the doors shut, and what no rule can mend | Current |
| [faint-signs](faint-signs.md) | Which weak signs of an outage mark a seal or hold the doors, and why silence alone is none | Current |
| [ringing-back](ringing-back.md) | How a town tells a last dropout from an outage, by probing the devices of voters who have finished | Current |
| [tickets](tickets.md) | A ticket waits until a majority has the join; why a firewall can leave no evidence | Current |
| [close-last-cases](close-last-cases.md) | Why a second device and a cut-off door have no fix, and why the ring does not count against hang-ups | Current |
| [guestbook](guestbook.md) | Joins are kept by all replicas, outside the log, and a majority seconds the close | Current |
| [ten-minutes](ten-minutes.md) | The default time between last call and the close | Superseded in part: [close-by-gaps](close-by-gaps.md) made it twelve |
| [roll-call](roll-call.md) | Who is owed at the close | Superseded by [lost-time](lost-time.md) |
| [reserve](reserve.md) | A run leaves a reserve, or nobody | Superseded by [pool](pool.md) |
| [what-an-archive-cannot-show](what-an-archive-cannot-show.md) | A town's last notice, the date of an archive, shared boxes and late signatures | Current |
| [office-time](office-time.md) | Other offices have a say in an office's time | Current |
| [lost-time](lost-time.md) | The close makes up lost time | Superseded in part: [owning-up](owning-up.md) replaced what a seal may say, and [close-by-gaps](close-by-gaps.md) how the time is kept |
| [owning-up](owning-up.md) | What a seal says of those who may have been kept out, and what one full door costs | Current |
| [last-mix](last-mix.md) | Each step from the close to the total, two waits that were removed, and why the total is no sooner | Current |
| [sooner-total](sooner-total.md) | Why a rush's total took 31 s, what a close costs, why a province's comes later than in 0.10.0, and what still stands between it and 1.5 s | Current |
| [late-seals](late-seals.md) | Why a full-size total took 30 s, and the signs of a blackout that a restart, a failover or a result had lost | Current |
| [second-chance](second-chance.md) | The final batch may run again | Superseded by [reserve](reserve.md), and then by [pool](pool.md) |
| [gatherings](gatherings.md) | Named times at quiet offices | Superseded by [pool](pool.md) |
| [queue](queue.md) | How many voters are held back | Superseded by [reserve](reserve.md), and then by [pool](pool.md) |
| [timeouts](timeouts.md) | Deadlines fitted to each voter | Superseded in part: its figures are of runs with several steps, which [one-round](one-round.md) replaced |
| [silence](silence.md) | Noticing a silent door | Superseded in part: [brisk](brisk.md) replaced the leader's silence |
| [close](close.md) | Closing like a polling station | Superseded by [lost-time](lost-time.md), but for the idea of a polling station |
| [last-call](last-call.md) | The burst at last call | Superseded by [lost-time](lost-time.md) and [second-chance](second-chance.md), and then by [pool](pool.md) |
| [quiet-hour](quiet-hour.md) | A village's wait | Superseded by [gatherings](gatherings.md), and then by [pool](pool.md) |

## Replicas

| Entry | Subject | Status |
| --- | --- | --- |
| [outbox](outbox.md) | One way to resend between offices, and one to propose, which saved no lines | Current |
| [witness-rule](witness-rule.md) | Nothing counts before witnesses hold it | Superseded in part: [keepers](keepers.md) gave the witnesses a copy of the log, and [forks](forks.md) made their quorums stricter |
| [keepers](keepers.md) | The rule as a pure core, the encrypted copy of the log, and rebuilding an office from it | Current |
| [forks](forks.md) | Strict quorums, and proofs that each follower checks | Current |
| [recovery](recovery.md) | Recovery after every start | Current, with [witness-rule](witness-rule.md) |
| [witnesses](witnesses.md) | Telling a restore from a restart | Superseded by [witness-rule](witness-rule.md), which reversed its main choice and kept the idea |
| [liars](liars.md) | An unnoticed restore, and one lying replica | Superseded in part: [witness-rule](witness-rule.md) replaced its answer to restores, and [forks](forks.md) its answer to a forked log |
| [entries](entries.md) | From a proposal to a majority's signature | Current |
| [entry-cost](entry-cost.md) | Routine entries share a note, and turns and links do less | Current |
| [wake-ups](wake-ups.md) | A calm replica wakes less, and a leader waits longer for keepers while all are slow | Current |
| [brisk](brisk.md) | Replacing a silent leader | Current |
| [upgrades](upgrades.md) | What a planned stop costs voters, and how releases stay able to mix | Current |
| [failover](failover.md) | Heartbeats, idle cost and hung disks | Superseded in part: [brisk](brisk.md) has a busy office notice a silent leader sooner, and a slow disk too |
| [rollup](rollup.md) | How seals travel up | Current |
| [sealed-log](sealed-log.md) | Holding and sealing millions of ballots | Superseded in part: [ten-million](ten-million.md) replaced its layout, and its figures are of plain ballots |
| [ten-million](ten-million.md) | Ballots stay in the log on the disk, and a start replays little | Current |

## Load

| Entry | Subject | Status |
| --- | --- | --- |
| [roofline](roofline.md) | How fast the job could be | Current |
| [gate](gate.md) | Dropping dials under overload | Superseded in part: [window](window.md) replaced the window's tuning |
| [broken-routes](broken-routes.md) | Storms in which single routes break for good, and when the lead moves for a stranded follower | Current |
| [full-links](full-links.md) | Thrifty dials, lodging under overload, and floods without credentials | Superseded in part: [window](window.md) replaced the window's tuning |
| [window](window.md) | Sizing the gate's window by how soon voters are served, so that noise cannot shut it | Current |
| [brake](brake.md) | Cutting the load when links lose packets, so that an office recovers from a pile-up | Current |
| [city](city.md) | How much one office carries | Current |
| [full-size](full-size.md) | 2,004 replicas on one machine, and the whole federation on many | Current |
| [where-the-time-goes](where-the-time-goes.md) | The main job at full size, phase by phase, beside the hardware's limit | Current |
| [full-size-outage](full-size-outage.md) | The full size on 398 and 704 cores, while a tenth of the machines lose power | Current |
| [power-cut-runs](power-cut-runs.md) | A power cut at the peak on 12 and 37 machines, of which a few are short of packets | Current |
| [power-cut-again](power-cut-again.md) | Whether pacing made that cut worse, what the audit by holders costs at that size, and a leader on a slow machine | Current |
| [leader-short-of-cores](leader-short-of-cores.md) | When a leader hands over for want of cores | Current |
| [leads](leads.md) | What was seen once or only read, and is not yet a known bug | Current |
| [doors](doors.md) | Doors as processes with no state | Current |
| [event-cost](event-cost.md) | What each event and each packet of a small office costs, and what one process for many offices would gain | Current |
| [voter-cost](voter-cost.md) | What a voter costs an office | Current |
| [open-connection](open-connection.md) | A connection that is open before Cast | Current |
| [overload](overload.md) | Doors at every replica, the lobby, idle connections | Superseded in part: [gate](gate.md) replaced its way of refusing, and [one-connection](one-connection.md) its last two sections |
| [transport](transport.md) | What a connection costs | Superseded in part: [voter-cost](voter-cost.md) replaced the server's form. The join in the upgrade is current |
| [casting](casting.md) | Casting alone, against etcd | Superseded by [one-connection](one-connection.md) |

## Voters, officials and auditors

| Entry | Subject | Status |
| --- | --- | --- |
| [page](page.md) | The voting page | Superseded in part: [page-floor](page-floor.md) replaced its steps, and [page-lodging](page-lodging.md) its gatherings |
| [page-floor](page-floor.md) | The page from Cast to "saved" | Superseded in part: the join and the answer [now wait for the disk](bugs/answer-before-wallet.md) |
| [one-booth](one-booth.md) | What one tab may show after another was used | Current |
| [page-weight](page-weight.md) | What a voter downloads before Cast | Current |
| [web-servers](web-servers.md) | Serving the page and the results to many | Current |
| [what-the-pages-say](what-the-pages-say.md) | How long a check code is kept, a stranger on the clerk's port, and the test of each fault of the pages | Current |
| [page-lodging](page-lodging.md) | Lodging on the page, and its browser tests | Current |
| [notices](notices.md) | The word of voters who were kept out, from the client to the results | Current |
| [lodging-client](lodging-client.md) | Lodging in the client, and the simulator under it | Current |
| [client](client.md) | One client, as a state machine | Superseded in part: [one-round](one-round.md) replaced what it saves and prepares |
| [credentials](credentials.md) | What a code is | Current |
| [manifest](manifest.md) | A binary manifest, small rolls and relays | Superseded in part: [manifest-5](manifest-5.md) replaced its rule for small rolls |
| [test-vote](test-vote.md) | A test under the real manifest and the real floor, with a public key and fixed answers | Current |
| [classes](classes.md) | A question's own electorate, the sections of a roll, and what a class could give away | Current |
| [ech-0252](ech-0252.md) | The Swiss export, its counting circles, and a real canton's vote held again | Current |
| [manifest-5](manifest-5.md) | An office's part, the time zone, and rolls judged by their online share | Current |
| [corrections](corrections.md) | A correction keeps the cancellations of the vote that it replaces | Current |
| [choosing-keepers](choosing-keepers.md) | Keepers by size and host, and the quota and room of their copies | Current |
| [vote-secrets](vote-secrets.md) | Secrets for one vote, a locked backup, and their destruction | Current |
| [inventory](inventory.md) | Many offices on the hosts of a few operators | Current |
| [set-up](set-up.md) | One tree, and rolls that serve one vote | Superseded in part: [vote-secrets](vote-secrets.md) replaced its lasting keys |
| [three-commands](three-commands.md) | A town's set-up from one file of settings, and the organiser's view | Not in the product: [a patch](three-commands-and-pdf.patch) has it |
| [residents](residents.md) | Reading 22 million rows | Current |
| [orders](orders.md) | Cancellations and extensions | Current |
| [desk](desk.md) | Cards, paper after the close, reinstatements, newcomers and moves | Current |
| [clerks-page](clerks-page.md) | Who can reach the page for clerks, where its keys are, and its search; an office behind a proxy | Current |
| [replacing-keys](replacing-keys.md) | Replacing a server's key or address in mid-vote | Current |
| [paper-returns](paper-returns.md) | How counts of paper roll up, their floor, and the certificate | Current |
| [shared-box-split](shared-box-split.md) | How an audit checks the towns of a shared box without learning who lives where | Current |
| [stamps](stamps.md) | How an audit tells that a replaced official signed in time | Current |
| [one-liar-or-one-key](one-liar-or-one-key.md) | What became of each bug that takes one liar or a stolen key | Current |
| [undecided](undecided.md) | Outcomes that dropped ballots could turn, plurality, and a needless tie-break | Current |
| [named-towns](named-towns.md) | Why a seal names its withdrawn and interrupted towns | Current |
| [counter-proposal](counter-proposal.md) | Three questions with one outcome | Current |
| [only-what-is-known](only-what-is-known.md) | Outcomes before paper, and closing times above a town | Current |
| [fewer-guesses](fewer-guesses.md) | Names, titles, footers and addresses | Current |
| [officials](officials.md) | Replacing an official in mid-vote | Current |
| [letters](letters.md) | Printing a million letters, with a barcode, and as PDF | Current, but PDF is only in [a patch](three-commands-and-pdf.patch) |
| [results](results.md) | Results and the monitor | Current |
| [proofs](proofs.md) | Checking a ballot by its batch | Current |
| [audit](audit.md) | The audit and the archive | Current, but only its last figures are of encrypted ballots |
| [second-verifier](second-verifier.md) | The recount in JavaScript | Current |

## Testing and measuring

| Entry | Subject | Status |
| --- | --- | --- |
| [simulator](simulator.md) | The simulator | Current |
| [oracle](oracle.md) | Judging a close from the outside | Current |
| [generator](generator.md) | The simulated voters' CPU | Current |
| [collapse](collapse.md) | A rehearsal that did not recover from ten seconds without CPU | Current |
| [cpu-of-a-small-office](cpu-of-a-small-office.md) | Where the CPU of 60 small replicas and their rehearsal goes | Current |
| [stalls](stalls.md) | Dating a voter while its device or its door stands still | Current |
| [liars-check](liars-check.md) | A fresh reading of the cryptography, and votes with lying servers on real processes | Current |
| [keepers-check](keepers-check.md) | Whole offices lost under load on real processes, and what the record showed | Current |
| [old-bugs-again](old-bugs-again.md) | The scripts of earlier releases' bugs, run on 0.11.0 | Current |
| [users-check](users-check.md) | A province's vote, run from the manual in a browser | Current |
| [release-check](release-check.md) | The recorded votes, scripts and rehearsals on the final code of 0.10.0 | Current |
| [independent-check](independent-check.md) | Recorded votes of 0.11.0 under faults, held against each promise | Current |
| [upkeep-check](upkeep-check.md) | Amendments, replaced officials, restarts and the test under faults on real processes, and how often each promise was checked | Current |
| [lodging-rehearsal](lodging-rehearsal.md) | Checking lodged ballots, and what the scenarios found | Current |
| [two-copies](two-copies.md) | Two keeper offices for each entry, and a reading at every start | Current |
| [four-of-six](four-of-six.md) | Four of six keepers, with signatures that followers check | Built twice, and lost to spare keepers. Its code is a patch beside it |
| [liar-beside-an-old-disk](liar-beside-an-old-disk.md) | Followers check the keepers' reports for every entry, and where no rule can help | Current |
| [two-copies-at-every-size](two-copies-at-every-size.md) | No keeper's silence lowers the demand for copies, and a start hears five of six | Current |
| [last-keeper](last-keeper.md) | When an office is down to one keeper, and why their joint loss has no fix | Current |
| [packets-of-a-voter](packets-of-a-voter.md) | A voter's packets by kind, joins that travel together, and why 100 packets are out of reach | Current |
| [fewer-events](fewer-events.md) | What six keepers cost, and the notes, beats, calls and timers that were saved | Current |
| [spare-keepers](spare-keepers.md) | Six keepers under the rule of two-copies, and who may record a count | Current |
| [embargo](embargo.md) | Keeping counts back while a town makes up its outage | Replaced by [last-poll](last-poll.md) |
| [last-poll](last-poll.md) | No count before the district's last poll, online or paper; extending paper hours; warning of a missed floor | Current |
| [two-runs](two-runs.md) | What an office cannot tell apart at its close | Current |
| [measurement](measurement.md) | Measuring a vote | Current, with [honest-rehearsal](honest-rehearsal.md) |
| [honest-rehearsal](honest-rehearsal.md) | A rehearsal that can fail | Current |
| [earlier-figures](earlier-figures.md) | What the first version, 0.7.0 and an early 0.9.0 measured | Superseded by [performance.md](../docs/performance.md) |
| [baseline](baseline.md) | The commits that releases are timed against | Current |
| [piles](piles.md) | Telling a card that is read again from its copy | Current |
| [lineage](lineage.md) | Declaring what a vote follows or corrects | Current |
| [one-resident](one-resident.md) | Knowing one resident in two lists, or in two spellings | Current |
| [structure](structure.md) | What became of the ten changes that a review asked for | Current |
| [ci](ci.md) | Lanes side by side, what each costs, and every failure in one run | Current |
| [majority-reads](majority-reads.md) | Three kinds of read from an office's replicas | Current |
| [narrow-links](narrow-links.md) | Rehearsing links that are short of packets, and keeping the leader to its share | Current |
| [waits-in-vain](waits-in-vain.md) | Noticing sooner that a rush has ended, and the default patience | Current |
| [calling](calling.md) | How a leader calls its waiting room: seats by trial, and a call that can be taken back | Ends two faults of a power cut, and serves a few percent more; not yet shown to save a city on many machines |
| [waiting-room](waiting-room.md) | A signed sheet of turns that any cache can serve, against the gate and an usher | Nearly doubles what a full office serves; the gate stays |
| [slow-machines](slow-machines.md) | Why a full link stayed full, and how a replica gives way to the others on its machine | Current |
| [refills](refills.md) | How catching up gives way to live traffic, and goes on after an election | Current |
| [single-dials](single-dials.md) | How a waiting voter gets quieter within the way back | Current |
| [full-links](full-links.md) | Which reactions to a full link help, and what gives way when a machine returns | Current |
