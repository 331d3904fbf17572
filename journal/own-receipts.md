# Receipts that prove whose ballot it is

## The problem

Up to 0.10.0 a ballot's seed was a random number. A receipt with that seed proved that some ballot for "no" was in the total, but not whose it was. A model that had not written the code showed three attacks on real replicas, with every office honest. In each, `verify` printed "rail=no … counted in the total", and the audit found nothing.

1. **One seed for many voters.** Fifteen voters in a run and fifteen lodgers got the same seed. All thirty had true receipts for "no", and the total had two. A stuck source of randomness does this by accident.
2. **A stranger's receipt.** The device casts "yes", and locks somebody else's receipt for "no" under its voter's code.
3. **A lodged ballot was matched by its token.** The device first lodges "yes" with the victim's seed under another letter. Her "no" is then dropped as a second use of that token, and the check took the "yes" for hers.

## The design

Each visit draws a **check code** of 120 bits. A seed is a hash of the voter's secret key, that code, the referendum, the way of voting and the number of the try. The receipt carries the code and the try, so whoever has the letter can make the seed again. A ballot therefore fits one letter only, which ends the first two attacks. The third ends because the check now makes the whole lodged ballot again, and compares it with the one in the log.

| Question | Choice | Why |
| --- | --- | --- |
| Where does the next try come from? | From memory only. No code is ever loaded from a wallet to make a new seed | A counter in the wallet would repeat after a crash before the save, in a second tab, and after a restore. Two ballots of one seed show both choices to everybody |
| What if the randomness is stuck? | Each code is hashed into the next, and a visit skips the seeds that its wallet has | Different voters differ by their keys anyway. One voter with stuck randomness and no wallet still repeats herself, and so do all her other keys |
| Who checks the owner? | `Config.UnlockReceipts` does it unasked | A program that was written for 0.10.0 then refuses a stranger's receipt without any change |
| What of a receipt without a code? | Under a manifest of version 6 it is refused. Under an earlier one it opens, and is called anybody's | Otherwise a cheating device would simply write the old form. No earlier release can have voted under version 6 |

## What was not chosen

- **A seed from the public credential,** so that the check needs no letter. The receipt of a run names no credential, so a cheat would hand every victim the same receipt with the same credential in it. Only the voter knows which credential is hers, so the check needs her letter in any case.
- **Refusing a plain file without the code.** Scripts and observers check such files, and the manual of 0.10.0 tells them to. `verify` now asks a person at a terminal for the code. Without one, its first line says that the ballot may be anybody's.
- **Keeping the encrypted ballot beside the seed.** I first planned that for lodged receipts, but the seed gives the ballot again. So only a receipt that has forgotten its choice stores the ballot.
- **Keeping a held ballot's wrapped bytes,** for a wallet that has forgotten the choice. A device sends a held lodgement again only after its voter has chosen anew, and a new lodgement serves as well then.

## What is left

A file of receipts must be checked on a device that its voter trusts. A cheating device can withhold the file, or give her only evidence without a secret. The check then says that the ballot may be anybody's, and she has to notice that. The wallet and the receipts are laid out so that they can forget the choice (`Receipt.WithoutChoice`), and [the check code](check-code.md) has since taken over from them as the check on a second device.

## What a second model found

A model that had not written the change tried to break it, on real processes and in Chromium in all four languages.

| Found | Mended by |
| --- | --- |
| **`vote` showed the office whose ballot it had left out.** The command asked about a withdrawal only if a receipt was missing, and that enquiry names its voter. So an office could drop one ballot from a run's receipts and see who asked. The page asked likewise when that voter looked again | `voter.Recheck`, which goes by what the whole batch was told. The voter whose ballot was left out looks again without any request |
| `vote` did not ask about a withdrawal if it had only fetched the receipts of an earlier visit | The same. Only a visit that has just cast every ballot skips the enquiry |
| **`verify --code` exited with 0 for a stranger's evidence of a run, or a stranger's proof** | Under manifest 6 it now exits with 3 unless every ballot is shown to be the voter's own |
| The floor's warning was a new `Stage`, on which a program for 0.10.0 panicked | It is a field of `Joined` |
| A lodged receipt had its origin at the end, so a reader that finds the choice from the end got another byte | The origin follows the key's parts, as in a run's receipt |

The three original attacks were run unchanged, and all fail. The thirty voters with one source of randomness now count as thirty, the stranger's receipt is refused, and the lodged "no" counts.

These held:

- Wallets of 0.10.0 with saved and held ballots, through an upgrade in the middle of the vote, with a cancellation before it and its reinstatement after.
- Two cancellations and reinstatements of one held voter, a reinstatement that one paused replica had missed, and a wallet restored from before it. Nobody was refused, or told falsely that her code was cancelled.
- The monitor after a withdrawal, which now has a test.
- By reading only: a lying office cannot have a voter told that her device cheated, since the check verifies the proof of the ballot that took her place.

**The check without a code stays.** It says "on a ballot that may be anybody's" and "This does not show that your vote counts", and exits with 0, because the ballot in the file is counted and scripts rely on that. The manual's command asks a person for her code. It does not read a code from a pipe for a plain file, since a script's input may be meant for something else.

**Still so.** A held ballot that a cancellation withdrew is called "not known yet" between its reinstatement and the seal. A lying majority can also leave the reinstatement itself out of its log. The check then says that the code was cancelled, and it is the clerk who knows otherwise.
