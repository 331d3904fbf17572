# A province's vote, run from the manual of 0.11.0

A model that had not written the code ran these votes on real processes. Voters used Chromium and `vote`. Clerks used only `referendum clerk` in Chromium, apart from the empty or unopened returns of three towns. **It found no lost ballot and no wrong count or outcome.**

## What was tried

| Vote | What met there |
| --- | --- |
| Seven offices, a shared box, and three questions: a majority, a plurality, and one town's own with earlier hours | Paper ballots from the clerks' page, also to a resident who voted online between the two signatures, at two computers at once, across a killed page and a power cut, and across a question's close. Lost letters, a death and cards. Two towns missed the floor. One had its paper polls extended for one question, all offices were then killed, and that town was down at its last poll. Returns that differ, a joint count, a recount after the certificate, the second device, an archive that was resumed twice, and both recounts |
| Three classes of voters and a shared box | A withdrawal, and a correction with an added question. The page handed out just the ballots that each resident was still owed, once, and took a successor's key |
| A vote that 0.10.0 began | The changelog's steps with saved and held ballots, a desk and a half-signed order. Then a rebuild from the old backup, the certificate, both recounts, and the freeze of the next vote |
| `town prepare`, `town ready` and `manifest inbox`, for two votes | Each of 1,510 letters in PDF and HTML was compared with the lists: its code, card, name and address, and in a PDF its language and questions. One page's barcode and QR code were scanned |
| Two towns that were set up with the `town` commands, after the fixes below | A missed floor, and a paper ballot whose first signature was carried to another computer. The second official had a key with a passphrase, and the page in German |

Copies of the list of residents, the tree, the plan, the poll book and `town.toml` were also saved in 209 ways, as editors and spreadsheets do. None was misread.

## What was found

Each has a test.

| Fault | Fix |
| --- | --- |
| After the online close, a voter whose town had missed the floor was told only that her ballot does not count. The paper polls were open for just her case | The page and `vote` say that she can still vote on paper |
| The results gave 6 voters as not served, and both recounts 10. Four had taken paper or a new letter since the online close | The recounts give the same figure, and the rest apart |
| The monitor advised `extend --paper` in an upgraded vote, which refuses that order. It did so without `paper_closes` too | It advises the order only where it can work |
| After a withdrawal, a desk blamed its own key for each card | It says that the vote is withdrawn |
| `town prepare --after` took addresses that were joined by commas for changed ones. Its advice, to leave out `--after`, loses the record of earlier votes | They are read as the flag reads them |

## What was left as it is

- While another town's extension holds the counts back, the clerks' page lists a return as due. Both officials sign, wait 30 s, and only then learn that it is too early.
- After a withdrawal or the last poll, the page still offers a paper ballot. The office refuses it after the second signature.
- The page cannot record the death of a resident who had paper in a corrected vote. `cancel` can.
- A resident's language that the plan lacks is refused only after the freeze, when the list can no longer be imported again.
- `init` and other commands warn of a small roll at 8% turnout, whatever `online_percent` the plan had.

## The steps

With the single commands, the guide has eight for each town, and two more for each desk. [three-commands.md](three-commands.md) has the count for the short way, and the hand-overs.

## What was not tried

Runs in a browser, since the voters came too slowly and all of them lodged. The test before a vote, added doors, the clerks' page in French or Italian, a real scanner or printer, and any browser but Chromium.
