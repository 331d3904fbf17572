# A town that only waited for the embargo was recorded as failed

**Found by** a model that had not written the code, on real processes.

**How it showed.** A sound town had closed, and waited for another that a court had extended. Two overtimes later officials declared it failed by mistake. Its parent's leader had no route to it, so that leader recorded the failure while its followers refused, and the command said "Nothing was recorded". The total lost 40 ballots and turned. A restart of the parent did the same.

**Cause.** Once a seal is due, an objection counts only if the town is known to have closed. Each replica of the parent knew that only from unsigned reports that it had heard itself, and kept in memory. It also stopped waiting for the town's keepers from that time on. And the command took one replica's refusal for the office's.

**Fix.** An objection now carries its replica's signed report that its polls have closed, and keepers pass that on. So the hearing itself brings all that the parent needs. The parent goes on without another office's word only once the embargo can excuse nobody. After a refusal the command waits 20 s, by when every copy of the declaration has lapsed, and then reads the slot.

**Options that lost.** To excuse any objector while the embargo holds passes the script, but lets one lying replica of a dead town hold every count for seven days. To have the command refuse any town that says `embargoed` mends only the case in which officials reach that town.

**Cost.** A refusal by the parent takes 20 s longer. A running town that has not closed is recorded as failed after a hearing of 5 s, where that was at once.

A check by another model showed that a failure which was in the log, and waited for keepers, could count after the command's last look. A replica now refuses only while its log has no entry that may yet count. If the only replica that refuses is cut off from such a leader, the command's word can still be wrong.

**Tests.** `TestNoDeclarationIsRefusedWhileItsEntryMayYetCount`, `TestWhatAParentHasMissedFailsNoTownThatWaits`, whose three cases all failed before, and `failure.TestOutcomeOutlastsEveryCopyOfARefusedDeclaration`.
