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
The `.served` records refuse an exchange key for a second manifest, as they do a roll. Those of 0.8.0 list no keys, so old secrets serve one more vote.

A correction keeps the secrets. Otherwise every office above would need a new step in an emergency, and a withdrawn vote, which may never seal, would need its own rule for destruction.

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

The record is only two officials' word. A signature by each replica would prove no more, since a copy could have been made before.

## `recover --second-sum` is gone

It was there because one lying leader could get two closings signed, and so void an office's ballots. Followers now check for themselves that an entry counts, so two closings take a lying majority, to which nobody should hand a second sum.
