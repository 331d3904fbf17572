# Changing a frozen vote: cancellations and extensions

## The problem

A vote run from the officials' guide of 0.5.0 had no answer to a lost letter, a death, a vote on paper or a court's order. The roll and the closing
time are in the manifest, whose hash every signature covers and every letter prints. So neither can be edited, and a change has to be a record of its own.

## A replacement credential

A relay checks each member of a run against the manifest's roll root, by a Merkle proof, and knows nothing else of the office. A replacement has to pass that check.

| Option | Cost | Outcome |
| --- | --- | --- |
| A new key, with the officials' order as its proof | A second kind of proof in every request to mix and every transcript. The relay verifies two more signatures for each such member, and must judge chains of orders | Not built |
| A new root, signed by officials | Relays and auditors need to know which root held for which run, and officials could sign a larger roll | Not built |
| A spare key for each resident, frozen beside the first | It doubles every roll, serves one loss only, and someone must store a secret for each resident | Not built |
| A reserve in the frozen roll | One number in the manifest. The shuffle does not change | Chosen |

These were compared on paper. The reserve has two prices. It cannot grow. And a relay cannot tell an issued credential of the reserve from an unissued
one, so a lying office that also holds the reserve letters can fill a batch with them. It could do that with any letters that it holds, and an issued run
with one of them fails the audit.

## Where an order stands

An order is an entry of the office's replicated log, and so is the hold that spends a batch's entitlements. Whichever comes first wins, on every replica
alike: a cancellation of a held credential is refused, and so is a hold with a cancelled member. No lock or waiting time is needed.

An extension races with the close in the same way, with one more case: the leader may propose a close for the old time after it has proposed the extension and before
it has applied it. So a close names the closing time that its leader knew, and changes nothing if that has moved.

The sealed log repeats the orders after the last ballot, in the sequence in which they were carried out. The first draft sorted them as bytes, like all else
in that log. But then a chain of replacements has no order, and auditors would need other rules than the office. In sequence, both run `record.Amendments`.
The sequence says nothing about any ballot.

The cause of a cancellation is one of four words, because free text beside a credential would sooner or later name a person. Only `lost` takes a replacement,
so that a dead resident's vote cannot be passed on under its true cause.

## Reaching the leader

A declaration of failure is kept by the replica that got it and passed on to the leader, which takes a table of proposals, a limit and a timer. The sender of an
order has to hear from a majority anyway, since one replica's "done" could hand out a paper ballot wrongly. So it sends the order to every replica until
a majority has applied it. The leader is among them, and followers keep nothing.

## Voters who were not served

In 0.5.0 a town voted 22 to 12 while 29 voters were stranded next door, and the result said "Passed". Seals of version 2 count such voters, and the sealed log
holds a signed request of each, so that an office cannot make the number up. It can still leave requests out, and a request does not show when it was made.
