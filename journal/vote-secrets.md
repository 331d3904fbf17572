# Secrets for one vote, a locked backup, and their destruction

An office's keys for a vote came from a permanent secret and the manifest's hash. The manual said to back that secret up, to use it for every vote, and to destroy it after each: nobody could do all three.
Encrypted ballots are public for good, and with keepers the same secret opens copies of the log in four other buildings.

## Where a vote's secret comes from

| option | verdict |
| --- | --- |
| A ratchet: hash the secret after each vote | No new step, but an old backup opens every later vote |
| `init` draws it, after the freeze | No new step either. But the manifest cannot vouch for it, so a second `init` from a copy of the keys silently draws another. A backup made with the keys would lack it, and the holders' side would still be locked to permanent keys |
| It travels with the roll | Offices above have no roll, and are holders too |
| A new entry for each vote | Taken. The manifest already pins the secret by its exchange key, so no replica and no format changes, and wrong secrets are refused at once |

The price is one command and one file for each office before each later vote. `secrets renew` keeps the signing keys, which open nothing. So `verify` can still tell a voter that her office runs another vote.
The `.served` records refuse an exchange key for a second manifest, as they do a roll.

A correction keeps the secrets. Otherwise every office above would need a new step in an emergency, and a withdrawn vote, which may never seal, would need its own rule for destruction.

## No vote shares its secrets

At first the secrets of earlier releases served one more vote, since the records of 0.8.0 list no keys. `secrets destroy` then went by that vote's archive alone. An older vote that still waited for a holder could never be counted after it.

| option | verdict |
| --- | --- |
| `destroy` asks for the archive of every vote that the record names | The record may lie beside the manifest, or not exist. It goes along with `renew`, so it also names votes of other secrets. A replica's directory and a backup have none |
| A new version of the secrets' file, which `init` demands | It would refuse only after the freeze, which has then used up every roll |
| A new version of the entry, which `freeze` demands | Taken. 0.8.0 cannot freeze that entry, so the secrets of the two releases never meet. The old manual's backups, which were to be kept, also open no new vote |

The price is `secrets renew` before the first vote of this release, as before every later one.

The search for others of the kind found one. A correction could have the secrets of any vote, such as the next, whose entry had already come in. It may now have only those of the votes that it corrects.

## The backup

| option | verdict |
| --- | --- |
| age, with each official as a recipient | Any one opens it |
| Shamir's shares, each sealed to an official | One more library, and a wrong share shows only at the end |
| The key sealed twice for each pair, with the standard library's HPKE | Taken. Three officials take 384 bytes of locks, and sixteen 15 kB |

Officials use the keys that they sign with. A town's backup is not locked for its parent's officials by default, though they sign its orders: two of them could then open a town's and its holder's.
Both keys must be at one machine to open it. That machine sees the office's secrets anyway.

## Destruction

Asking the running offices whether all have sealed would let the secrets go while the only copy of the result was on replicas that can then never start.
So the command goes by an archive. One rule covers both dangers: it must have the total of every question of the office and of those that it keeps, and the office's own log must pass a recount.
A town that is lost for good never gives its local question a total, and would hold its keepers' secrets for ever. `--abandon` is for that, once no extension can be running.

A total is out within seconds, and voters who were kept out have a day to say so. So the command also waits for that day, from the last close among the office and the towns that it keeps. `--refuse-notices` is for a trial, or for a break-in after which the secrets should go at once. The tests on real processes use it, after they have seen the refusal.

The record is only two officials' word. A signature by each replica would prove no more, since a copy could have been made before.

## `recover --second-sum` is gone

It was there because one lying leader could get two closings signed, and so void an office's ballots. Followers now check for themselves that an entry counts, so two closings take a lying majority, to which nobody should hand a second sum.
