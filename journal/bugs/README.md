# Bugs

Each entry says who found the bug, how it showed, its cause, its fix and its test.

An entry describes the code of its time, and some of that is gone. [Lodging](../pool.md) replaced gatherings, final batches and the reserve of waiting voters. [One rule for lost time](../lost-time.md) replaced roll calls, [keepers](../keepers.md) replaced `vouch`, and [corrections](../corrections.md) now keep their cancellations.

- [A word in a certificate's reason was taken for consent](a-reason-was-taken-for-consent.md)
- [Abstentions won a plurality](abstentions-won-a-plurality.md)
- [A town that had accepted a loss gave receipts that could never count](accepted-loss-gave-doomed-receipts.md)
- [A town that had accepted a loss could not seal](accepted-loss-stopped-the-seal.md)
- [An accomplice could take a lodged ballot's place](accomplice-takes-the-token-first.md)
- [An added door that kept failing held its office open](added-door-holds-the-close.md)
- [An address of two lines was taken for stray quotation marks](address-of-two-lines-was-refused.md)
- [The alert for stranded voters could not fire](alert-missed-held-ballots.md)
- [A changed stamp passed both recounts, and later accused an honest office](altered-stamp-passed.md)
- [An amendment moved a server back, or to an address that cannot work](amendment-moves-a-server-wrongly.md)
- [An area of a valid vote was called withdrawn](an-area-of-a-valid-vote-was-called-withdrawn.md)
- [Another question's gathering held a final batch, or sent it home](another-questions-gathering.md)
- [The wallet learnt of an answer after it had left](answer-before-wallet.md)
- [Any reason let `certify` take a town's unread orders for none](any-reason-ignored-a-towns-orders.md)
- [An archive passed with an older paper total](archive-passed-with-an-older-total.md)
- [`archive` called damage whole, and the verifiers exited differently](archive-statuses.md)
- [A candidate and a follower each asked only once](asked-only-once.md)
- [The audit called a waiver a certificate](audit-called-a-waiver-a-certificate.md)
- [The audit of a tie-break alone passed a certificate that had lapsed](audit-of-a-tie-break-alone.md)
- [The audit did not call an uncertified result provisional](audit-omitted-provisional.md)
- [An audit's downloads cut each other off](audit-starves-its-own-downloads.md)
- [Auditors held a town open until its hard stop](auditors-held-a-town-open.md)
- [An overloaded leader spent its core on asking whom it awaits](awaited-line-takes-the-leader.md)
- [A vote was called void while its paper was awaited](awaited-paper-was-called-withdrawn.md)
- [A renewal that browsers refuse replaced a good certificate](bad-renewal-replaces-certificate.md)
- [A run was let go while a bare floor still needed it](bare-floor-left-alone.md)
- [A batch was chosen for one question, and spent all](batch-chosen-for-one-question.md)
- [A result was binding while towns could still change it](binding-before-its-certificate.md)
- [A blackout went unseen if a door failed with it](blackout-with-a-dead-door.md)
- [Two broken routes, or one lone replica, held back the counts](broken-routes-held-every-count.md)
- [A browser that was ended, or discarded a tab, lost its waiting vote](browser-lost-waiting-vote.md)
- [A burst of runs shared a line that had turned slow](burst-on-a-line-that-has-turned-slow.md)
- [Busy desks left the late orders unknown](busy-desks-left-late-orders-unknown.md)
- [Voters who went home passed for an outage](called-off-gathering.md)
- [A lying leader can count a run that it has called off](called-off-run-counts.md)
- [A list of cancellations jammed a town on a thin line](cancel-list-jams-a-thin-office.md)
- [A voter whose ballot crossed a cancellation waited in silence](cancelled-voter-waited-in-silence.md)
- [An office recovered, and never elected a leader](candidate-never-asks-a-blank-keeper-again.md)
- [A candidate that had every vote waited for ever, and named nobody](candidate-with-every-vote-waits-for-ever.md)
- [`certify` and the results differed on a withdrawn vote](certify-and-results-differed-on-a-withdrawal.md)
- [A change of language could hang the clerk's tab](change-of-language-hung-the-clerks-tab.md)
- [`check` passed a town that had just lost its uplink](check-believes-old-pings.md)
- [The page lost a check code that was needed, and kept choices without a word](check-code-was-lost-and-choices-stayed.md)
- [A check never found two replicas that had moved](check-never-found-moved-replicas.md)
- [The second device called a ballot saved that is in no total](check-passed-a-failed-town.md)
- [`check` passed what it had not checked](check-passes-what-it-did-not-check.md)
- [A rebuilt parent waited for seals that were never sent to it](child-never-resends-its-seal.md)
- [Clerks' commands did not pass an overloaded office's gate](clerks-held-at-the-gate.md)
- [The clerk's page dropped a card, and showed the last one's Accept](clerks-page-dropped-a-card.md)
- [The clerk's page lost track of a first signature](clerks-page-lost-track-of-a-first-signature.md)
- [Clerks were told that a resident with a held ballot had not voted](clerks-were-not-told-of-held-ballots.md)
- [Clerks found nobody, or were refused late and in English](clerks-were-refused-late-or-in-english.md)
- [A client hung, hid what it knew, or gave wrong advice](client-hangs-or-misleads.md)
- [A replica whose clock had fallen to 1970 never joined](clock-at-1970.md)
- [One replica's leap of time lifted an embargo, and stopped a town](clock-leap-passes-for-time.md)
- [A waiting vote's code could be read by the next user](code-in-waiting-browser.md)
- [The code outlived the visit, in the history and in the profile](code-outlived-the-visit.md)
- [A cold backup was restored unnoticed](cold-backup-restored-unnoticed.md)
- [An office that was restored from a cold backup went on without a reading](cold-backup-skips-the-reading.md)
- [Two commands misjudged a held ballot](commands-misjudged-a-held-ballot.md)
- [Contested envelopes filled the floor](contested-envelopes-filled-the-floor.md)
- [The clerk's page dropped a copy of a card that was scanned during a wait](copied-card-was-dropped.md)
- [A correction let a mover count on paper and online](correction-counts-a-mover-twice.md)
- [A correction forgot the paper ballot of a mover whom her new town had cancelled](correction-forgot-a-movers-paper-ballot.md)
- [Paper ballots that nobody should get, or count yet](correction-hands-out-barred-paper.md)
- [The steps for a correction handed out a second paper ballot](correction-hands-out-second-paper.md)
- [The steps for a correction lost a late paper ballot](correction-list-goes-stale.md)
- [A correction gave a second ballot, or took questions from paper voters](correction-misjudges-what-is-owed.md)
- [A correction put a mover on two rolls, or kept a dead one](correction-puts-a-mover-on-two-rolls.md)
- [A correction refused a register that had a mover at her new town](correction-refuses-a-mover-of-one-register.md)
- [A correction shut out a mover who was cancelled by mistake](correction-shut-out-a-cancelled-mover.md)
- [A correction took all questions from a resident who had paper for one](correction-takes-the-other-questions.md)
- [A corrected manifest undid every order](correction-undoes-orders.md)
- [Five more faults of corrections, and one of returns](corrections-met-mergers-and-shared-boxes.md)
- [Three ways for a correction to pass a roll's record](corrections-past-the-record.md)
- [Five ways past a correction's cancellations](corrections-that-nothing-insisted-on.md)
- [A result denied that voters who were kept out could have changed it](could-change-ignored-notices.md)
- [A town that was counting could be recorded as failed](counting-town-recorded-as-failed.md)
- [A door that was cut off gave tickets that no seal showed](cut-off-door-hid-its-voters.md)
- [A follower that was cut off in a late final run stranded its voters](cut-off-follower-in-the-rerun.md)
- [A leader that is cut off holds a slow voter until the final batch has gone](cut-off-leader-holds-a-slow-voter.md)
- [A province that was cut off held its towns' returns](cut-off-province-held-returns.md)
- [A province that was only cut off from its parent was recorded as failed](cut-off-province-recorded-as-failed.md)
- [One cut-off replica hid a withdrawal, a cancellation and a used code](cut-off-replica-hid-a-withdrawal.md)
- [A cutoff could cut a town off from all other offices](cutoffs-split-the-keys.md)
- [One flipped bit barred the destruction of a replica's secrets](damaged-log-barred-destruction.md)
- [One flipped bit cost all later proofs, with no alarm](damaged-proofs.md)
- [`verify` skipped a receipt whose first line was damaged](damaged-receipt-is-skipped.md)
- [Latecomers who are dated as punctual](dates-that-cannot-be-told-apart.md)
- [Dead connections outvoted those who told of an outage](dead-connections-outvote-a-lull.md)
- [Relays that turned slow and then died held a town to one run at a time](dead-relays-throttle-the-town.md)
- [A dead replica made a slow voter miss the final batch](dead-replica-before-the-final-batch.md)
- [At a deadline a whole line lodged, and the total waited for its mixes](deadline-lodges-the-line.md)
- [A leader counted on a follower that could not hear it](deaf-follower-passed-for-present.md)
- [A decisive small count can show a former guest's](decisive-count-shows-a-neighbour.md)
- [A dropout's delay outlasted last call](delay-outlasts-last-call.md)
- [A succession in another vote barred the replacement of a host](deploy-refused-a-replacement.md)
- [A leader that was cut off called a withdrawn ballot held](deposed-leader-calls-a-ballot-held.md)
- [`secrets destroy` lost notices, and the chance of a certificate](destroy-misses-notices-and-the-certificate.md)
- [`secrets destroy` overlooked the vote that a correction replaced](destroy-overlooks-a-corrected-vote.md)
- [`secrets destroy` passed although a recount had yet to reach the district](destroy-passed-an-undelivered-recount.md)
- [`secrets destroy` took a damaged log for a short one](destroy-reads-past-a-damaged-log.md)
- [`secrets destroy` took an archive from before the last certificate](destroy-took-a-stale-archive.md)
- [`secrets destroy` took an old archive of a corrected vote](destroy-took-a-stale-replaced-archive.md)
- [The record of destruction overlooked the directories that init had made](destruction-record-overlooks-init.md)
- [A lying door could keep its voters waiting for good](door-keeps-voters-waiting.md)
- [A door with a bad link kept its voters until the close](door-with-a-bad-link.md)
- [Behind a queue, a door let in more voters as more were waiting, and too few in a village](doors-let-in-more-as-more-wait.md)
- [A killed `vote` left a hidden copy of the choices for good](drafts-outlived-the-wallet.md)
- [The list of questions said that a dropped ballot might still count](dropped-ballot-was-listed-as-held.md)
- [One leader could close a vote at any time](early-close.md)
- [One fast clock kept an early declaration until the close](early-declaration-kept-by-fast-clock.md)
- [Voters who came back early used up a gathering](early-return-splits-the-gathering.md)
- [A visit before the opening cost a later notice](early-visit-costs-a-notice.md)
- [A try before the opening made a punctual voter late](early-visit-makes-a-voter-late.md)
- [A town that had not reported was filed as having no ballots](empty-row-filed-as-zero.md)
- [An empty wallet was taken for none](empty-wallet-taken-for-none.md)
- [A follower stored an entry whose term went backwards](entry-whose-term-goes-back.md)
- [An error repeated a code that was typed in the wrong place](errors-repeated-a-voters-code.md)
- [A withdrawn ballot's statement could be copied over a later one](evidence-loses-a-later-statement.md)
- [The close's oracle excused more than the rules allow](excuses-of-the-close-oracle.md)
- [Exports broke their standards](exports-broke-their-standards.md)
- [An extended town could be recorded as failed while it was open](extended-town-cut-off.md)
- [An extension in overtime did not reach those in line](extension-in-overtime.md)
- [An extension took the second chance from a final batch](extension-in-the-final-batch.md)
- [An extension was known only to the town](extension-known-only-to-the-town.md)
- [Extensions split a group, and left wrong deadlines](extension-split-a-group.md)
- [An extension waited for a follower that had no route to its leader](extension-waited-for-a-stranded-follower.md)
- [A relay and one voter could find out whose a token is](failed-ballot-recast.md)
- [A failed host's few ballots were opened in a void vote](failed-host-opened-ballots-of-a-void-vote.md)
- [A town that failed in one question was left out of the archive in the others](failed-question-hides-sealed-one.md)
- [An outcome was stated that a failed town's return overturned](failed-towns-return-drops-out.md)
- [A failover forgot the joins of its last seconds](failover-forgets-last-joins.md)
- [A failover forgot voters who had just given up](failover-forgets-leavers.md)
- [A new leader forgot an outage that its predecessor had seen](failover-forgets-served-voters-who-are-missing.md)
- [A failover forgot voters who had hung up in a run](failover-forgets-who-left-a-run.md)
- [Recording a withdrawn town as failed erased its withdrawal](failure-erases-a-withdrawal.md)
- [An honest office was told that a replica had lied](false-alarm-of-a-lie.md)
- [Five more signs that the close misread](false-and-lost-signs-at-the-close.md)
- [A lying town could have any sum decrypted](false-closing.md)
- [False records and receipts passed a check](false-records-passed-a-check.md)
- [A seal called non-voters uncounted although all who came had voted](false-uncounted.md)
- [A false `--without-orders` barred every true correction](false-without-orders-barred-every-correction.md)
- [A far keeper kept a rebuilt office without a leader](far-keeper-stops-each-election.md)
- [A replica behind a slow path never rejoined a busy office](far-replica-never-rejoined.md)
- [A fast time source closed the vote while the witnesses were silent](fast-clock-without-witnesses.md)
- [A leader whose time source ran fast closed the vote while a follower was down](fast-time-source.md)
- [A faulty sheet was partly filed](faulty-sheet-was-partly-sent.md)
- [Receipts and proofs were replaced unseen](files-replaced-unseen.md)
- [A final run was given up with too little overtime left](final-run-staked-on-short-overtime.md)
- [With little overtime a final run started too late, or with too few](final-run-starts-too-late.md)
- [The command's first dial skipped the waiting room](first-dials-skipped-the-room.md)
- [An added door that kept failing let lying latecomers in](flapping-door-lets-liars-in.md)
- [A line that was back for a moment hid the rest of its outage](flapping-line.md)
- [A flood shut voters out by claiming to be an official](flood-claims-to-be-an-official.md)
- [A flood passed by naming credentials, or by not reading](flood-copies-the-roll.md)
- [A voter said that a running replica was missing](follower-blames-a-running-replica.md)
- [A follower that restarted without its uplink gave no receipts](follower-without-uplink-cost-the-spare.md)
- [At the close, followers flooded their leader with openings](followers-flood-their-leader.md)
- [A footer got a code, and ids were rounded](footers-and-rounded-ids.md)
- [Another town's registration made a handler panic](foreign-cards-panic-the-handler.md)
- [The log forked with one old disk in each office](fork-with-one-old-disk-in-each-office.md)
- [A tab that was frozen as it was hidden kept its vote from the tab in view](frozen-tab-kept-its-lock.md)
- [An idle office sent 12 Mbit/s to a keeper without room](full-keeper-is-fed-without-end.md)
- [Keepers without room made an office change leaders without end](full-keepers-unseat-every-leader.md)
- [Gaps in the new guards of corrections and withdrawals](gaps-in-the-guards-of-corrections.md)
- [After a failover an office dropped dials until its hard stop](gate-outlasts-a-failover.md)
- [A correction that was given up moved the deadline for the next](given-up-correction.md)
- [Good cards were refused for how they were typed or saved](good-cards-were-refused.md)
- [Nobody said that a guest must name its host again](guest-that-left-is-told-nothing.md)
- [A candidate that reached two of four keepers never gave way](half-connected-candidate.md)
- [Restarted replicas gave a head start to one that was away](head-start-after-a-failure.md)
- [A restarted replica gave a head start to a peer that could not win](head-start-for-a-loser.md)
- [The wallet still spoke for the office](held-by-the-wallets-word.md)
- [A hidden tab dialled once a minute, and missed the close](hidden-tab-misses-the-close.md)
- [A holder that was not ready hid its record](holder-hides-its-record.md)
- [`init` asked too little disk of a holder](holder-is-asked-for-too-little-disk.md)
- [An honest device got the alarm of the second device](honest-device-got-the-alarm.md)
- [Honest voters were cut from run after run](honest-voters-cut.md)
- [A silent name server, or a name's second address, stopped an office](host-names.md)
- [The office that ran a town's machines could be its relay](host-office-was-a-relay.md)
- [A host could not follow its guest's recount](hosts-could-not-follow-their-guests.md)
- [A household on a slow line did not get in while one replica hung](household-never-gets-in.md)
- [A household on a slow line lost votes when a replica died at last call](household-slow-failover.md)
- [A housemate's Cast at last call cost those in line their votes](housemate-ends-my-join.md)
- [After a full disk, `init` refused its own half-made directory](init-cannot-be-repeated.md)
- [An extension that was never carried out held up a town's failure](intent-outlives-the-close.md)
- [An interrupted `cancel` left residents with no ballot](interrupted-cancel.md)
- [An interrupted `test cast` made a sound office fail its test](interrupted-test-cast.md)
- [A name's IPv6 address hid that an office had hung up](ipv6-name-hides-a-hang-up.md)
- [A join left out the tries that its wallet had](join-left-out-the-wallets-tries.md)
- [A keeper could forget a term, and still say that it knew](keeper-forgot-its-own-damage.md)
- [A keeper was healthy before its neighbour could restart on its word](keeper-ready-before-it-is-assured.md)
- [A keeper with too small a disk kept three offices from ever starting](keeper-short-of-room-is-silent.md)
- [A town's keepers destroyed their secrets before its notice was archived](keepers-destroy-loses-a-notice.md)
- [A join without keys was refused as malformed](keyless-join-was-malformed.md)
- [After a killed browser, a voter who had not voted read "Vote 2 is saved"](killed-browser-renumbers-votes.md)
- [A killed `init` or `keygen` could not be repeated, and others left drafts of secrets](killed-commands-left-secrets.md)
- [A second run did not finish a killed rebuild or relock](killed-rebuild-or-relock.md)
- [A killed relock or destroy could still not be repeated](killed-relock-or-destroy-again.md)
- [Behind a queue a leader sent its log to every keeper by itself](lagging-keepers-multiply-the-log.md)
- [A voter could miss an office that came back 5 s before its hard stop](last-dials-were-too-far-apart.md)
- [A last voter who lost her signal marked the seal, or held every total](last-dropout-passed-for-an-outage.md)
- [The last leads of 0.10.0](last-leads-of-0.10.0.md)
- [A last run with far relays began too late](last-run-too-late-for-far-relays.md)
- [A last voter was cut off, and her door never noticed](last-voter-was-cut-off-unnoticed.md)
- [A late answer halted a vote, or took the screen](late-answers-overtook-the-voter.md)
- [`roll confirm` took a correction after the opening](late-correction.md)
- [`leave-out` did not say that a loss after the online close leaves no mark](late-loss-had-no-mark.md)
- [Late news of a held ballot ended another vote](late-news-ended-another-vote.md)
- [Orders after a seal changed how many dropped ballots were weighed](late-orders-miscount-dropped-ballots.md)
- [Late signatures of a list of batches stopped a replica](late-signatures-stopped-a-replica.md)
- [A withdrawal that became known after the total was certified as carried](late-withdrawal-was-certified.md)
- [Late answers of the witnesses set an office's time back for good](late-witnesses-set-the-time-back.md)
- [Latecomers voted after an outage](latecomers-after-outage.md)
- [Where all machines were short, the lead moved from one to the next](lead-bounces-between-full-machines.md)
- [The lead moved for clients that a majority had already answered](lead-moved-for-served-clients.md)
- [A leader whose entries could not leave kept leading](leader-cannot-send-entries.md)
- [A town could not be extended while its leader was cut off from its holders](leader-cut-from-holders-blocks-extension.md)
- [A leader left out keepers that only it could not reach](leader-left-out-running-keepers.md)
- [A leader that lost only long packets kept leading](leader-loses-long-packets.md)
- [A leader that was short of cores kept the lead](leader-short-of-cores-kept-the-lead.md)
- [A leader that could open no new connection stalled its town](leader-that-cannot-dial.md)
- [A lying leader can serve nobody, and then close](leader-withholds-service.md)
- [A leader without its uplink kept leading](leader-without-uplink.md)
- [Leads about bad input and sizes](leads-of-guards-and-stress.md)
- [What was tried against the bugs that take a liar](leads-of-liars.md)
- [Leads on the operators' tools](leads-of-the-operators.md)
- [Small faults of the readers](leads-of-the-readers.md)
- [Leads on the voters' clients that changed nothing](leads-of-the-voters.md)
- [Leads on clocks and the embargo](leads-on-clocks-and-the-embargo.md)
- [Older leads on holders, amendments and marks](leads-on-holders-and-marks.md)
- [Leads on keepers that were no new bug](leads-on-keepers.md)
- [Leads on paper, desks and exports](leads-on-paper-and-desks.md)
- [Leads on the close that were not fixed](leads-on-the-close.md)
- [A leader whose time source leapt ahead closed its town's vote](leap-of-one-time-source.md)
- [A leader whose clocks had just leapt said that voting had closed](leapt-leader-says-closed.md)
- [A rebuilt town took an order that lost its newest ballots](leave-out-after-a-restore.md)
- [`leave-out` and the status said what was not so](leave-out-confirmed-what-was-not-so.md)
- [An order to leave out a keeper needed a route to the leader](leave-out-needed-the-leader.md)
- [`leave-out` of an empty keeper took effect, and exited with 1](leave-out-of-an-empty-keeper-fails.md)
- [Only a town could be ordered to leave out a keeper](leave-out-only-at-towns.md)
- [A line that leaves during a restart passes for an outage](leavers-pass-for-an-outage.md)
- [A left-out keeper's old copy undid the ballots saved since the order](left-out-keeper-undoes-later-ballots.md)
- [A resident whom another town has left out is refused](left-out-resident-could-not-be-admitted.md)
- [Letters named another voting page than the manifest](letters-named-another-page.md)
- [A liar beside an old disk forked an office with two or four keepers](liar-forks-two-or-four-keepers.md)
- [A lying leader hid entries from a restored replica](liar-hid-entries-from-a-restored-replica.md)
- [After a failover, one liar held a busy office](liar-holds-a-busy-office-after-a-failover.md)
- [A liar could write a mandate of an earlier release](liar-wrote-a-mandate-of-an-earlier-release.md)
- [Limits that a valid manifest could pass](limits-at-the-largest-manifest.md)
- [Two limits before a join were not the documented ones](limits-before-the-join.md)
- [A record of 0.7.0 beside a symbolic link was not read](linked-key-loses-old-record.md)
- [`list paper` named nobody at an office of 0.7.0](list-paper-empty-at-old-office.md)
- [Desks and returns went wrong when a book was not read](lists-and-returns-with-something-unread.md)
- [Lists of results still disagreed with an office's own](lists-disagree-with-own-results.md)
- [Lists were wrong about some who had died or moved](lists-miss-the-stranded-and-misplace-a-mover.md)
- [A list of absentees stalled a sound majority](lists-stall-a-sound-majority.md)
- [Long keys outlast a slow voter's dial](long-briefing-outlasts-the-dial.md)
- [A desk on a slow uplink never learnt what became of a long list](long-list-on-a-thin-uplink.md)
- [After a long search, a very slow line never connected](long-search-never-connects.md)
- [Looks at the waiting room went past the cache](looks-went-past-the-cache.md)
- [Ballots that were lost by an order were said not to matter](lost-ballots-could-not-change.md)
- [A batch whose mixer had died waited for a quiet line](lost-mix-waited-for-a-quiet-line.md)
- [An outage that swallowed a run's receipts left no trace](lost-receipts-leave-no-trace.md)
- [A lost town blocked a sound town's correction](lost-town-blocked-a-correction.md)
- [A leader that lacked only a waiver handed over, which ended the order](lost-waivers-unseated-the-leader.md)
- [A dealer could make saved ballots uncountable](lying-dealer.md)
- [A lying keeper ended each election of a restored office](lying-keeper-ends-each-election.md)
- [Many audits at once crowd a thin line](many-audits-crowd-a-thin-line.md)
- [A mark excused any failure beside the one that it named](mark-excuses-any-failure.md)
- [A mark weighed as other people than the office's own non-voters](marks-weigh-wrongly.md)
- [`may-stop` called a stop safe that took the office down](may-stop-trusts-whoever-answers.md)
- [A parent that had missed an extension recorded its running province as failed](missed-extension-fails-a-province.md)
- [Two small towns' mixed ballots could never be counted](mixed-ballots-can-never-be-counted.md)
- [Mixed ballots could not be recounted across the floor](mixed-ballots-could-not-be-recounted.md)
- [An office that was upgraded first called the others silent, and pointed to `vouch`](mixed-releases.md)
- [Mixing flooded a thin uplink](mixing-floods-a-thin-uplink.md)
- [The monitor and the alerts missed a stuck total, and raised false alarms](monitor-and-alerts-miss-a-stuck-total.md)
- [The monitor was green while a total waited](monitor-green-while-a-total-waits.md)
- [The monitor overlooked paper](monitor-overlooked-paper.md)
- [A town was certified with more ballots than its roll](more-ballots-than-the-roll.md)
- [A replica could move to the host of its town's holder](move-to-a-holders-host.md)
- [A mover was admitted as a newcomer, and a reused tray passed a second card](mover-as-newcomer-and-reused-tray.md)
- [A mover lost a question that she had never had](mover-loses-a-question-she-never-had.md)
- [A WebSocket that opened and stayed mute got no advice](mute-websocket-got-no-advice.md)
- [An office closed on a crowd behind a narrow link](narrow-link-leaves-voters-in-no-count.md)
- [A town paced the copy of the replica that it waited for](needed-replica-was-paced.md)
- [Small counts were published without need](needless-small-counts.md)
- [A tie-break that decides nothing can have a few ballots opened](needless-tie-break-is-counted.md)
- [An office in the same building hid an outage of the uplink](neighbour-behind-the-same-line.md)
- [A neighbour behind the same line ended a silence](neighbour-ends-the-silence.md)
- [Six faults in the new guards of corrections and desks](new-guards-refused-honest-officials.md)
- [A server's new key cost a slow voter her vote](new-key-costs-a-slow-voter.md)
- [A new leader missed the voters whom a closed question had served](new-leader-misses-a-closed-questions-voters.md)
- [A new leader held back the followers that it needed](new-leader-starved-its-followers.md)
- [A new letter after an accepted loss kept the town from sealing](new-letter-after-a-loss-stopped-the-seal.md)
- [A new question passed for a corrected misprint](new-question-passed-for-a-misprint.md)
- [Newcomers' paper ballots were left out](newcomers-paper-was-left-out.md)
- [The next vote could take the servers of an extended one](next-vote-ignored-an-extension.md)
- [Under a prefix, the settings for nginx broke the page or cached it for ten years](nginx-under-a-prefix.md)
- [The ninth moved ballot had no receipt](nine-moved-ballots.md)
- [Behind a name server that ignores AAAA, sound offices were called silent](no-answer-to-aaaa.md)
- [A result did not say that its `could_change` was not final](no-doubt-before-the-notices.md)
- [A line without a route passed for offices that had hung up](no-route-taken-for-hanging-up.md)
- [The upgrade notes let an old vote be ended for good](no-way-back.md)
- [Another tab's vote could be taken off the list](notice-of-a-live-vote.md)
- [Extensions, letters and exports gave hours that did not hold](officials-hours-were-not-the-voters.md)
- [An admission of 0.9.0 could not be repeated](old-admission-could-not-be-repeated.md)
- [One backup of 0.7.0 said that it served its seals, and served none](old-backup-serves-nothing.md)
- [One try long ago made a late voter punctual](old-cast-made-voter-punctual.md)
- [An office with a long uncounted tail never finished its fetch](old-disks-never-catch-up.md)
- [Three hang-ups never lapsed](old-hang-ups-never-lapse.md)
- [Old machines took a rebuilt office back](old-machines-take-the-office-back.md)
- [A plan of version 1 to 3 got a last call of 8 s](old-plans-get-a-last-call-of-8-s.md)
- [Pages and files gave an old result as the latest](old-result-given-as-latest.md)
- [A vote of 0.5.0 began anew on two empty disks](old-vote-begins-anew-on-empty-disks.md)
- [A log that 0.11.0 had written under an order could not be copied](old-waivers-were-called-lies.md)
- [After an upgrade, an interrupted voter never got her receipt](old-wallet-gets-no-receipt.md)
- [A wallet of 0.7.0 was told "not known yet" after the seal](old-wallet-never-known.md)
- [Older late orders accused a town](older-late-orders-accused-a-town.md)
- [One sealed backup, or a prompt one, served nothing](one-backup-cannot-serve.md)
- [One broken link to the leader](one-broken-link-to-the-leader.md)
- [An office with two keepers saved at one of them without an order](one-copy-without-an-order.md)
- [`cancel --list` handed out two paper ballots for one credential](one-credential-two-paper-ballots.md)
- [One keeper office had the only copy of an entry](one-keeper-has-the-only-copy.md)
- [One old disk did not end the wait](one-old-disk-does-not-end-the-wait.md)
- [One refusal and a timeout cost a punctual voter her notice](one-refusal-erases-a-punctual-voters-choices.md)
- [One stale replica hid a cancellation or a recorded failure](one-replica-says-nothing-there.md)
- [One slow voter voided a firm deadline, and no seal showed it](one-straggler-voided-a-deadline.md)
- [A blackout of one direction was taken for goodbyes](one-way-blackout.md)
- [One wrong clock, or late messages, set the office's time](one-wrong-clock-rules.md)
- [Only a note kept the two sides of a secret apart](only-a-note-kept-secrets-apart.md)
- [Orders, returns and withdrawals got through only by the leader's address](only-the-leader-took-errands.md)
- [After an upgrade, an open page called a good code foreign](open-page-refused-a-good-code.md)
- [An option was taken for a field](option-was-taken-for-a-field.md)
- [An order for one keeper also excused another](order-excuses-a-keeper-it-does-not-name.md)
- [An order dropped entries that its keeper had since shown](order-outlives-its-refutation.md)
- [An order took effect before a mended network had brought every keeper back](order-outruns-a-returning-network.md)
- [A start by order overlooked the one replica that had an entry](order-passes-for-fruitless-elections.md)
- [An order reached questions whose logs did not have it](order-reached-closed-questions.md)
- [An order did nothing while every keeper office lacked a replica, and the first fix could lose entries](order-without-a-whole-keeper.md)
- [An office that was stopped while it wrote counted as crashed](orderly-stop-not-noted.md)
- [A waiting office took orders to leave out all its keepers](orders-give-up-every-keeper.md)
- [An upgraded office called its keepers silent](other-release-is-called-silent.md)
- [Other tables took the first of two columns](other-tables-took-the-first-of-two-columns.md)
- [An outage showed a voter's town to the page's server](outage-showed-the-town.md)
- [A result gave zero as the most who were kept out, after an outage](outage-shows-only-at-its-town.md)
- [Commands succeeded though their output was lost](output-lost-with-status-0.md)
- [Known faults that were read again, and left](overload-and-options-left-as-they-are.md)
- [The floor of `overload-32` was lowered, and the office wasted its time](overload-floor.md)
- [Without CAP_NET_ADMIN, an overloaded office served little](overload-without-the-capability.md)
- [An office that was down at its closing time closed at once](own-outage-after-the-hearing.md)
- [The page called a withdrawn ballot held if it could not store the news](page-calls-a-withdrawn-ballot-held.md)
- [The page turned a second device away, hid receipts and left things unsaid](page-misleads-or-turns-away.md)
- [The page moved under a voter's finger](page-moves-under-a-finger.md)
- [The voting page overlooked paper, cancellations and a withdrawal](page-overlooked-paper-and-late-news.md)
- [The page said what it did not know, and kept a choice on the screen](page-said-what-it-did-not-know.md)
- [The page's server filled up with idle connections, and kept its old certificate](page-server-lacks-the-ports-care.md)
- [By default the page's server learned each voter's town](page-server-learns-the-town.md)
- [A hidden tab joined late, and a household was cut from its batch](page-too-slow-for-its-batch.md)
- [The page kept its voter waiting for ten seconds at a town without a majority](page-waits-at-a-town-without-a-majority.md)
- [The page went by what it had stored](page-went-by-what-it-had-stored.md)
- [The results and the monitor misstated the wait for a count](pages-misstate-the-wait-for-a-count.md)
- [An order for paper slipped in behind an extension](paper-behind-an-extension.md)
- [An extension of the paper polls hid an online one](paper-extension-hid-an-online-one.md)
- [Paper was handed out, and listed, for a closed question](paper-for-a-closed-question.md)
- [A dead paper voter still got her ballots, and they stayed owed](paper-key-could-not-die.md)
- [A cancellation was refused, and then carried out](paper-refused-then-done.md)
- [The monitor judged a paper return by its own machine's clock](paper-return-dated-by-the-wrong-clock.md)
- [One paper voter had a whole list of ids refused](paper-voter-spoils-a-list-of-ids.md)
- [A serving town was still recorded as failed](parent-alone-judges-a-town.md)
- [A parent took its own trouble for a town's failure](parents-own-links-fail-a-town.md)
- [The audit of a part gave paper figures that did not count](part-audit-gave-superseded-paper.md)
- [An audit of a part passed without its parent](part-audit-passes.md)
- [Voters on another network hid a blackout](partial-blackout.md)
- [A passphrase from a Windows file locked an official out of her key](passphrase-from-a-windows-file.md)
- [A pasted id gave a resident a second letter](pasted-id-gets-a-second-letter.md)
- [A path that carried less than 1,280 bytes stopped every run](path-below-1280-bytes.md)
- [Paula D'Angelo passed for Paul A. D'Angelo](paula-passes-for-paul-a-dangelo.md)
- [A clerk's list took Paula for Paul A.](paula-taken-for-paul-a.md)
- [One lying replica could silence its peers, or end every term](peer-stops-its-office.md)
- [A rebuilt town began an empty log although a keeper had all of it](plain-init-of-a-parent-hides-the-log.md)
- [Asking who was replaced filled a thin line](polls-jam-a-thin-office.md)
- [Sheets multiplied their connections on a slow line](posts-multiplied-on-a-slow-line.md)
- [The proof of a fork was lost at a restart, and `signed` told too much](proof-of-a-fork.md)
- [The public results showed the password of the office's proxy](proxy-password-was-published.md)
- [A punctual voter lost her notice](punctual-voter-loses-her-notice.md)
- [Punctual voters were dated late, or given a false reason](punctual-voters-dated-late.md)
- [The last ticket decided whether a voter was punctual](punctual-was-decided-by-the-last-ticket.md)
- [A quotation mark let a formula into a CSV file](quotation-mark-hid-a-formula.md)
- [A message could leave before its flush](raft-overtakes-a-backlog.md)
- [About one random close in 500 stranded voters](rare-closes.md)
- [`init` recorded nothing beside read-only keys](read-only-keys-record-nothing.md)
- [Readers gave up on a moved office](readers-gave-up-on-a-moved-office.md)
- [Readers of a seal shut voters out](readers-hold-the-close.md)
- [Readers missed a withdrawal](readers-missed-a-withdrawal.md)
- [Four readers took what they could not read for nothing, or for the latest](readers-take-the-unread-for-nothing.md)
- [Replicas answered before they had caught up](ready-before-catching-up.md)
- [A city with many paper voters never got its record](record-never-finishes.md)
- [A decisive recount under the floor was refused near the quorum](recount-under-the-floor-forgot-the-quorum.md)
- [`recover` mixed a second list, and decrypted a second sum](recover-acts-twice.md)
- [On a slow line, `recover` denied that the office had taken its share](recover-denies-its-own-success.md)
- [`recover` failed when the holders were off](recover-times-out.md)
- [After a power cut, recovery waited behind refills and repeats](recovery-waits-behind-refills.md)
- [A refill that took over 30 s never ended](refill-never-ends.md)
- [A keeper with a long uncounted tail was never refilled by its peers](refill-never-gets-past-a-known-piece.md)
- [A refill stalled a replica that said it was well](refill-stalls-a-returning-replica.md)
- [A returned machine was sent its whole backlog at once](refills-begin-in-a-burst.md)
- [A refusal printed an official's key](refusal-printed-a-key.md)
- [`cancel` said that nothing had changed, and the letter was cancelled](refused-cancellation-takes-effect.md)
- [A refused candidate unseated winner after winner](refused-candidate-unseats-the-winner.md)
- [After an accepted loss, a refused card failed the town's audit](refused-card-failed-the-audit-after-a-loss.md)
- [A rehearsal asked a dead town for its proofs](rehearsal-asked-a-dead-town-for-proofs.md)
- [A rehearsal opened before its voters had made their ballots](rehearsal-opened-without-its-ballots.md)
- [A rehearsal took an office's outage for its own lag](rehearsal-took-an-outage-for-its-own-lag.md)
- [A lying office could drop a reinstated voter's held ballot](reinstated-ballot-is-dropped.md)
- [What a wallet kept of a withdrawn ballot hindered its voter](reinstated-voter-is-hindered.md)
- [Rejected envelopes showed voters' choices](rejected-envelopes-showed-choices.md)
- [Voters who kept rejoining held a final batch whose floor needed one of them](rejoins-hold-a-bare-floor.md)
- [Voters who joined again and again took a city's turns](rejoins-were-checked-again-and-again.md)
- [A reload just before last call cost the final batch](reload-at-last-call.md)
- [A reload in an outage made a punctual voter late](reload-in-outage-made-voter-late.md)
- [A reloaded tab of the clerk's page showed whoever had taken its port](reloaded-clerk-tab-gave-keys-away.md)
- [A repeated step of a deployment did nothing, and exited with 0](repeated-deploy-does-nothing.md)
- [Repeated moves after a correction gave a second vote](repeated-moves-gave-a-second-vote.md)
- [A repeated command denied what the first had done](repeated-orders-were-denied.md)
- [The next vote could name a replaced key](replaced-key-comes-back.md)
- [Two replaced keys could still sign a seal](replaced-keys-sign-a-seal.md)
- [A replaced official's key could still amend a server](replaced-official-amends-a-server.md)
- [A town that nobody can reach takes a replaced official's order](replaced-official-has-help.md)
- [Two replacements overwrote what the old majority had just saved](replacements-overwrite-a-running-majority.md)
- [A replica had to be restarted by hand, or could not be stopped](replica-needs-an-operator.md)
- [A poll book or `letters.csv` that was saved again meant something else](resaved-files.md)
- [An office could make up a batch from its own reserve](reserve-as-company.md)
- [A holder's restart revived an extension that was never carried out](restart-revives-an-intent.md)
- [A restart missed voters who had said goodbye](restart-says-cut-short.md)
- [A start skipped the only keepers that had an entry](restart-skips-the-only-copies.md)
- [A new leader took served voters for lost ones](restart-took-served-voters-for-lost.md)
- [A restored district briefly served a superseded certificate](restored-district-serves-old-total.md)
- [A restored office went on without saved ballots](restored-office-goes-on.md)
- [A `roll.served` from a backup allowed a correction that undid cancellations](restored-record-of-a-roll.md)
- [On a slow line, `results` said that a sound office could not take votes](results-call-a-sound-office-stopped.md)
- [The results said what was not so of paper ballots](results-misworded-paper.md)
- [A resumed archive accused an honest district](resumed-archive-accused-the-district.md)
- [Both recounts passed a return with more ballots than its town's log allows](return-escaped-its-log.md)
- [A keeper that is back cannot replace the last one](returned-keeper-cannot-replace-the-last.md)
- [A witness office that came back is not counted](returned-witness-office.md)
- [A witness that came back was not counted](returned-witness.md)
- [Answers to a ring ended a doubt that was true](ring-ended-a-true-doubt.md)
- [A page that was named by its file had no waiting room](room-at-no-address.md)
- [The waiting room let its crowd go when doors dropped dials](room-emptied-itself.md)
- [The waiting room held voters at an idle town](room-held-voters-at-an-idle-town.md)
- [The waiting room throttled a sound city](room-seats-froze.md)
- [With `options rotate`, a silent name server made sound offices look down](rotated-name-servers.md)
- [Rows of a list vanished or shifted, with status 0](rows-vanish.md)
- [A ruling on one envelope showed its choice](ruling-showed-an-envelope.md)
- [Scattered amendments made archives fail the audit](scattered-amendments.md)
- [A town that came back after its hard stop left that outage off its seal](seal-omitted-its-outage.md)
- [The backup that the guide advises could not be served](sealed-backup-cannot-serve.md)
- [A restored town said that a paper voter had not voted](sealed-office-answers-from-old-disks.md)
- [A sealed town that could save nothing said that it was well](sealed-office-hides-its-stall.md)
- [The search of a pool never ended](search-of-a-pool-never-ends.md)
- [A second correction lost a town's cancellations](second-correction-lost-the-cancellations.md)
- [A second device with fewer questions cost a vote](second-device-with-fewer-questions.md)
- [A question could be put again while its paper polls were open](second-manifest-during-the-paper-polls.md)
- [A keeper's second outage unseated a sound leader](second-outage-unseats-the-leader.md)
- [A second return could show a choice while the first could not be read](second-return-showed-a-choice.md)
- [A second column `status` was ignored, and an unfinished count was filed](second-status-column.md)
- [An office saw an outage, and closed all the same](seen-outage-is-not-made-up.md)
- [A town that was serving voters was recorded as failed](serving-town-declared-failed.md)
- [A door looked for a shared address that it had hidden from itself](shared-address-was-never-found.md)
- [`cancel --list` could not take a shared box's list](shared-box-list-fits-no-book.md)
- [An office could share a host with its relay or holder, and nothing said so](shared-hosts.md)
- [A sheet's town was dropped because it stood above the header](sheet-drops-a-town-above-the-header.md)
- [A counter-proposal was filed with the initiative's figures](sheet-files-another-questions-figures.md)
- [A lying leader's sheet could hold voters long after it was switched off](sheet-outlived-its-liar.md)
- [A short cut of the voters lost some of them](short-cut-loses-voters.md)
- [With a short last call, the close came before a cut uplink was noticed](short-last-call.md)
- [A vote that 0.11.0 began went on at too few keepers, with no order](short-list-outlived-the-upgrade.md)
- [The default patience had most of a province's ballots lodged](short-patience-lodged-too-many.md)
- [Two signs at a door reached no seal](signs-that-reached-no-seal.md)
- [A second fault made an office forget that its uplink had been down](silence-dropped-unjudged.md)
- [A silent office passed for closed](silence-passed-for-closed.md)
- [A recount showed a late envelope while the district was down](silent-district-showed-a-late-envelope.md)
- [A silent proxy used up the monitor's files](silent-proxy-used-up-all-files.md)
- [A town that was switched off hid its withdrawal](silent-town-hid-its-withdrawal.md)
- [The simulation blamed a replica that a wrong clock had made start anew](simulation-blamed-an-outdated-replica.md)
- [A town with slow clocks and few keepers counted latecomers](slow-clocks-and-few-keepers.md)
- [A town that started with slow clocks counted latecomers, and one with clocks set back took no return](slow-clocks-at-a-start.md)
- [Witnesses that could not tell the time held up a close](slow-clocks-call-close-a-lie.md)
- [Connections that were still getting through were closed as stalled](slow-connections-were-closed-as-stalled.md)
- [Slow devices pass for a full network](slow-devices-pass-for-a-full-network.md)
- [An office with a slow disk never elected a leader](slow-disks-elect-no-leader.md)
- [A slow voter's last frame put a lull after last call](slow-frame-dates-a-lull-late.md)
- [On a slow line the page never fetched a held ballot's receipt](slow-line-never-gets-receipt.md)
- [Voters on slow lines never got a join through](slow-lines-never-joined.md)
- [A replica fetched the same piece of a log again and again](slow-link-copy-floods.md)
- [An office with slow links and no replica to spare kept no leader](slow-links-depose-leaders.md)
- [On a slow line, `declare-failed` recorded an open town as failed](slow-official-fails-an-open-town.md)
- [One replica held an auditor for a minute with each answer](slow-replica-holds-an-auditor.md)
- [A slow uplink was filled with repeats](slow-uplink.md)
- [A voter on a slow line who began just before last call was stranded](slow-voter-at-last-call.md)
- [A slow voter who cannot reach a sound replica misses the final batch](slow-voter-cannot-reach-first-replica.md)
- [Slow voters were shut out, or passed for an outage, under a short last call](slow-voters-at-a-short-last-call.md)
- [A town with all its disks never started once its last keeper was rebuilt](sound-town-stuck-behind-empty-keeper.md)
- [A split vote after an outage left an office without a leader for two seconds](split-vote-after-an-outage.md)
- [A replaced official's key still amended a server](stale-keeper-seats-a-replaced-official.md)
- [An old list skipped the keeper that had the second copy](stale-list-skips-the-second-copy.md)
- [One stale replica of a parent hid a recorded failure from `verify`](stale-replica-hides-failure.md)
- [One stale answer made a wallet drop the ballot that counts](stale-word-wipes-a-wallet.md)
- [After a standstill of a few seconds, everyone gave everyone up](standstill-sends-everyone-away.md)
- [A replica called its sound disk old, or did not name the witnesses that it lacked](status-blames-the-wrong-thing.md)
- [A voter who stayed for a held ballot left her notice too late](staying-voter-leaves-no-notice.md)
- [A stolen desk key ended a whole roll's online vote](stolen-desk-key.md)
- [A replica that stopped could drop its last messages](stop-drops-its-last-messages.md)
- [A run of 0.7.0 got another bundle after the upgrade](stored-bundle-judged-anew.md)
- [A storm with a fixed seed ran in two ways](storm-ran-in-two-ways.md)
- [Officials who reached two replicas got no answer while one had no route to the leader](stranded-follower-held-up-officials.md)
- [A lying replica and a voter can cast a copy of a stranger's ballot](strangers-ballot-is-copied.md)
- [A voter was blamed for a door that kept failing](strikes-for-a-failing-door.md)
- [A stuck recount beat the officials' later word](stuck-recount-beat-a-later-word.md)
- [A change of host showed a ballot, and a host could never recount](subtraction-across-hosts.md)
- [An office that woke from a suspend closed at once](suspended-office.md)
- [Tabs kept their own copies of a vote](tabs-kept-their-own-votes.md)
- [Five tests failed now and then on a busy machine](tests-that-failed-under-load.md)
- [The wrong one of two twins gave way, or both did](the-wrong-twin-gives-way.md)
- [A keeper on a thin line throttled a fast town](thin-keeper-stops-a-fast-town.md)
- [A voter on a thin line could not verify her ballot](thin-line-cannot-verify.md)
- [A voter on a thin line lost her extra time with her connection](thin-line-loses-its-time.md)
- [A voter on a thin line never got long keys](thin-line-never-gets-long-keys.md)
- [Long receipts never got through a thin line](thin-line-never-got-its-receipts.md)
- [After a silence, a voter never dialled one of three replicas again](third-replica-never-dialled.md)
- [A third rival was dropped](third-rival-was-dropped.md)
- [Two replicas exchanged tickets without end](tickets-without-end.md)
- [Each tool judged by itself whether a tie-break was needed](tie-break-is-judged-in-four-places.md)
- [A town that had not heard of a replacement took the old key's orders](town-takes-a-replaced-officials-order.md)
- [An overloaded town did not say that it could not count](trickle-got-the-weaker-mark.md)
- ["Try again" dropped the receipts on the screen](try-again-dropped-receipts.md)
- [A member of the final run was not awaited past a second dead replica](two-dead-doors-in-the-final-run.md)
- [Two desks admitted two residents with one spare](two-desks-admit-with-one-spare.md)
- [Two lost keepers could not be left out one after the other](two-keepers-cannot-be-left-out-in-turn.md)
- [A sound address of two lines was refused as stray quotation marks](two-line-address-refused.md)
- [Two replaced keys can still sign a receipt](two-old-keys.md)
- [Two fixes to the desk refused honest clerks](two-regressions-at-the-desk.md)
- [Two requests for a new key had the same date](two-requests-in-one-second.md)
- [Two slow devices of one voter ousted each other until the close](two-slow-devices-oust-each-other.md)
- [An office had one state in a list, and another on its own page](two-states-of-one-office.md)
- [Two towns with separate lists give a resident two letters](two-towns-give-two-letters.md)
- [In a federation of two towns, one's failure took the other's vote](two-towns-one-down-no-relay.md)
- [A mistyped figure hid another town's ballots](typed-figure-hid-a-town.md)
- [A unanimous election passed a fence, and the office hung while it said that it was ready](unanimous-election-passes-a-fence.md)
- [A question that was never counted let replaced keys go on sealing](uncounted-question-delays-a-cutoff.md)
- [A voter whom no door could date was called a latecomer](undatable-voter-is-called-late.md)
- [An extension that a town never carried out locked its count](undone-extension-locks-the-count.md)
- [Unfinished POSTs shut officials out](unfinished-posts-shut-out-officials.md)
- [Unfinished requests filled the page's server, or ended it](unfinished-requests-fill-the-pages-server.md)
- [An open office refused punctual voters, and sealed clean](unheard-at-an-open-office.md)
- [`vote` erased a check code that it could not print](unprinted-check-code-was-erased.md)
- [What could not be read passed for nothing](unread-passed-for-none.md)
- [A declaration that recorded no failure barred an extension](unrecorded-failure-bars-an-extension.md)
- [Correcting a correction that had never run forgot the paper ballots](unstarted-correction-forgets-paper.md)
- [An upgrade ended an open vote of an older release](upgrade-ends-an-open-vote.md)
- [An extension that failed under 0.9.0 still locked the count](upgrade-keeps-a-false-extension.md)
- [After an upgrade, a correction admitted a mover twice](upgraded-correction-admitted-a-mover.md)
- [The results above a town hid its withdrawal until the close](upper-results-hid-a-withdrawal.md)
- [The second verifier could not hold a large roll](verifier-and-large-rolls.md)
- [`verify` believed one cut-off replica of the parent](verify-believes-cut-off-parent.md)
- [`verify` passed half a file, missed a failure, and gave up on a narrow line](verify-gave-up-or-passed.md)
- [Three faults after an amendment had become void](void-amendments.md)
- [The secrets of a void vote could be destroyed before its correction](void-vote-lost-its-secrets.md)
- [One voter could void the final batch until its members left](voids-drive-off-the-final-batch.md)
- [A voter who came after the law's deadline was counted](vote-after-the-deadline-counted.md)
- [Small faults of `vote`, `page` and `letters`](vote-command-faults.md)
- [A voter could take a relay's void key for the one in force](voter-lacks-a-relays-cutoff.md)
- [A door that lost long packets served its voters late](voters-long-packets-lost.md)
- [An office closed while its voters' network was down](voters-network-down.md)
- [While a candidate waited for keepers, its voters said nothing](voters-of-a-waiting-candidate-said-nothing.md)
- [`vouch` cut a damaged log, and outlasted its start](vouch.md)
- [A town that waited for its keepers passed for lost](waiting-town-passed-for-lost.md)
- [A town that only waited for the embargo was recorded as failed](waiting-town-recorded-as-failed.md)
- [Waiting voters never got quieter](waiting-voters-never-got-quieter.md)
- [A stalled log, disk or client held a replica up without end](waits-without-end.md)
- [Devices that woke one after another held a calm office](waking-devices-hold-an-office.md)
- [Each reader of `/all.*` had megabytes of its own](whole-files-fill-memory.md)
- [A voter who stumbled in the run of a whole roll was stranded](whole-roll-has-no-second-chance.md)
- [The run of a whole roll spent a question that some had yet to answer](whole-roll-spends-a-question-not-asked.md)
- [A rebuilt keeper stayed empty](wiped-keeper-stays-empty.md)
- [A withdrawal after the online close shut the desks, and left no trace](withdrawal-after-the-online-close.md)
- [The page gave false reasons for a ballot that officials had withdrawn](withdrawn-ballot-got-false-words.md)
- [A lying leader could log a withdrawn ballot again](withdrawn-ballot-is-logged-again.md)
- [A withdrawn ballot stayed "not known yet" for ever](withdrawn-ballot-never-known.md)
- [A reinstated voter chose no, and her withdrawn yes was counted](withdrawn-choice-cast-again.md)
- [A withdrawn town blocked the certificate](withdrawn-town-blocked-the-certificate.md)
- [A withdrawn town's paper counted through its region](withdrawn-towns-paper-passed-its-region.md)
- [A typed 0 hid a withdrawn town, and an empty box passed for one](withdrawn-towns-were-guessed.md)
- [A withdrawn vote told voters that their ballots were held](withdrawn-vote-still-said-held.md)
- [`--without-orders` was believed of an office that ran](without-orders-for-a-running-office.md)
- [A false `--without-orders` gave the dead a letter](without-orders-was-believed.md)
- [An entry was lost with the one witness office that knew of it](witness-office-restored-too.md)
- [A woken leader that was cut off had a slow voter join it again](woken-leader-recalls-a-slow-voter.md)
- [The office believed the wrong voters about an outage](word-of-a-lull.md)
