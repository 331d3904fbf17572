# The clerk's desk

## The problem

A Swiss voting Sunday was tried on 0.8.0. All residents get paper, and the online box closes a day before the paper one. `cancel --cause paper` was refused after that close, even for a voter whom the system had stranded.
Each registration took two officials' keys. A list of 9,600 took 150 s and printed 57,600 lines, and a second run marked everybody `NOT DONE`. A mistaken death could not be undone, and nobody could be added.

## Choices

| Choice | Why | What lost, on paper unless it has a number |
| --- | --- | --- |
| The card is a hash of the secret code, kept in the poll book | Nobody can make a card from the public roll, or find a credential from an envelope | The place on the roll, or the start of the key, allows both. The resident's id does not tell a lost letter from its replacement |
| A `C` and 18 digits | Digits take half the bars, and the letter stops a spreadsheet from rounding. Two of a million cards are alike once in two million rolls | 15 digits survive a spreadsheet, and collide in one such roll of 2,000 |
| One signed order for up to 256 cards, which passes over those that it cannot take | The floor is one signature and one commit for each order, and the desk needs no look-up first | An order for each card is three requests and 450 bytes of log each, against 70 |
| The record does not say which cards were taken | An auditor can work it out: whoever was taken never votes afterwards | A bitmap would only be the office's word, and would differ for each question |
| Each question has its own `Amendments`, and an order stands wherever those allow it | The office runs the auditor's rules, so its logs pass by construction. Overtime, classes and different closing times need no case of their own | One state for the office had already given [wrong answers](bugs/order-reached-closed-questions.md) |
| A tray's name in each registration | The log then tells a repeat from a second card, and the desk keeps no file | The `.sent` file of `cancel` syncs twice for each resident |
| The leader logs the end of the paper polls only when somebody asks | An idle office logs nothing | A timer and an entry at 1,800 offices |
| One replica signs the late record, and auditors take what a majority show | No round of signatures. Each order is signed by its authors anyway | A second seal |
| A move is proven by a majority of the old office's replicas, and names the new office | Officials can sign a cancellation that is then refused. One log can see that a proof serves once | Naming the spare letter too strands the resident if that letter is issued meanwhile |

`go test ./cmd/referendum -run '^$' -bench Scan` reads 10,000 cards against real replicas in 1.4 s, on a busy machine. Nearly all of it is the client's pause of 200 ms between two asks.
With a million residents, reading the whole poll book first took 8.7 s of CPU and 767 MB. Keeping only the listed cards takes 3.0 s and 42 MB. A scanner's session still needs all of them: 9 s and 400 MB, once.

## What undoing broke

Orders are public and had no date. Once a death can be undone, anybody can send the old cancellation again. So both orders carry the number of reinstatements so far. For the same reason a revoked key can never be delegated again, and a registration is taken once whatever its dispatch.

A door seconds "your ballot will never count" when its log has the credential cancelled. That is false if a run that is under way lands behind a reinstatement. It now seconds only cancellations that are for good.

A resident could vote on a province's question on paper, move out of the province and back in, and vote again. A departure therefore carries all questions that the resident has used, at any office.

## What the tests found

- A relay knows an issued letter by the credential that it replaces, and a newcomer first stood for herself. Holders take both as spent, so they refused her batch, and the town never sealed. `TestStormAtTheDesk` showed it in its first run.
- An order was applied with its dispatch cleared, and so judged again by other rules. Paper for one question, for a resident who had voted in another, was confirmed and stood nowhere. A unit test found it. The storm had no such orders; with them it says that a resident counts twice.
- A scan timed out during a fault, although its registration was logged, and the paper polls closed before the tray was read again. The office refused that reading, so the clerk could never learn which ballots belonged in the box. Four of six recorded votes under faults had such cards, up to 30. An office that has closed now answers from its log, without an entry. A revoked key and a withdrawn vote are still refused, and `voted` tells of those cards.

## What remains

- A stolen desk key can register a whole roll within minutes, and that cannot be undone. An undo would let a ballot in the box count beside an online one. The office [now asks for the card](bugs/stolen-desk-key.md).
- Two officials can admit a mover as a newcomer. Only the count shows it.
- Who is listed as not served and then votes on paper is in both numbers, so "could have changed the outcome" errs toward yes.
- While its desks are busy, no majority may show the same late record. An audit [then has each sign the same part of it](bugs/busy-desks-left-late-orders-unknown.md). [An archive keeps a majority's signatures](paper-returns.md#four-of-those-again).
- A lying majority can drop a ballot that is held after a reinstatement. `verify` tells the voter of both orders, but only she knows that hers came later. A count of reinstatements in the receipt would not help, since the liars sign it and her device does not know it.
