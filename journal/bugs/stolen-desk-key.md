# A stolen desk key ended a whole roll's online vote

**Found by** the model that wrote the desk. It was filed as the trust assumption *stolen-desk-key*.

**How it showed.** With one clerk's key and the public roll, a thief registered 30 of 30 residents for paper. Nothing undoes that.

**Cause.** A registration named only public credentials. The office took the desk's word that it had their cards.

**Fix.** `roll import` has each credential sign a *waiver*, and writes it into the poll book under the lock of that letter's card. The desk unlocks it with the scanned number. Every replica checks it against the roll as it judges the entry, so a lying leader is no help. Desks get `deskbook.csv`, which has only hashes of the cards, since whoever steals a desk's key gets its book too.

The delegation says whether its key needs cards, so the logs of 0.9.0 replay as before. Waivers are not published, or one that was scanned for one question could be used for another.

**Test.** `TestAStolenDeskKeyCostsNobodyTheOnlineVote` fails without the check. The guide's commands run with `deskbook.csv` on real processes.

**What lost, on paper.** A hash of each card on the roll changes the roll, the manifest, backups and both recounts. Hashes in `pollbook.csv` itself would end lists of ids.

**Cost.** A registration takes 155 bytes for each card in place of 70, on the line and in the log, and a signature check for each card. An import signs once for each resident, and writes two books, each 90 bytes a row longer.

**What remains.** A poll book of 0.9.0 has no waivers, so its desks need `--without-cards`, and are as exposed as they were. Whoever has `pollbook.csv` has every card. A card has 60 bits, so with the desk's book of a million residents each 2^40 hashes find one card, of nobody in particular.
