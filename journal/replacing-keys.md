# Replacing a server's key or address

## The problem

A trial of a whole voting Sunday found no way to deal with a leaked key: new secrets "belong to no replica in this manifest". A dead machine's replacement at another address waited for ever, and repointing a host name is no help to an office that gave IP addresses. Everything is signed under the manifest's hash, so the manifest cannot change.

## Who signs

| Option | Why not, or why |
| --- | --- |
| An offline root key for each replica | 5,859 more keys to make, keep offline and back up, by clerks who would leave them beside the others. The manifest has an empty list for them, which stays unused |
| Two officials | A town without officials uses its parent's. Two people of a province could then take over a town and its holders, deal a key set of their own, and read ballots. No single office may be able to |
| **Two officials and the server's key in the manifest** | Chosen. A leaked key is not a lost one: the keys' directory and the backup have it. The thief lacks the officials, and they lack the key |

Each amendment is signed by the frozen key and not by the last one, so it stands alone: no chain, no gaps, and a lost later key costs nothing. The thief can make a request too, so officials must type its fingerprint. Officials of the parent may always sign, which spares the format any knowledge of replaced officials. The price is that a replaced official can still be one of the two. Successors [came later](#holes-that-were-left-at-first).

There is one kind of amendment. A move without a new key was considered, but the old machine would take its place back at its next start, by the rule for twins.

## How a signature is checked

| Option | |
| --- | --- |
| Each signature carries its certificate | Validity is then a function of the bytes, which is attractive. But keepers' notes, votes, rosters and relays' keys have bare signatures of fixed size, a C2SP checkpoint has no room, and each would grow from 64 to about 330 bytes. Addresses and revocation need a published list all the same. Not built |
| **A set of amendments beside the manifest** | Chosen. No signed format changes. The manifest learns in place, so all that dials or checks follows through two functions |

The set has one trap. If replicas judged entries by what each had *heard*, a liar who told one follower and not the other would part their states. Sending amendments first on every link closes that only among honest servers. So the state machines have their own copy of the manifest, which learns only from the log. Checks that ran ahead of such an entry are made again. Only Raft's own signatures go by what was heard, since an election cannot wait for an entry.

## Two keys, one after the other

Nothing shows when a signature was made, so a stored one must count for ever. A date in the amendment was considered: no seal from a key that was replaced before the close. But a request can be made before the close and signed after the seal, and then a published total would turn false. So validity only ever grows, and the check is at the door instead. Parents, holders and voters refuse a fresh statement with a replaced key, and an office signs anew what it has not yet delivered.

## Wrong guesses

- **The set refused a second amendment with the same key, and a server's seventeenth.** The first to arrive won, so a lying holder could have had an honest town log a signature that auditors refuse. One key in two places gains its owner nothing, so that rule is gone. The limit then applied only to what another office sent unasked, which was [too little](#holes-that-were-left-at-first). A lying office that gives every server other amendments can still fill an archive's 8 MiB.
- **Only failures seemed to be remembered across an amendment.** A remembered key set also held on to the manifest that first read it. The first seeds of the storm with amendments stuck at the count.
- **The leaked key came back in the next vote,** since `secrets renew` kept the signing keys. It now draws new ones.

## Holes that were left at first

**A successor could not sign.** An office of two that had replaced one could amend nothing at the top, and nor could its towns without officials.

| Option | |
| --- | --- |
| The organiser may sign for the top office | No byte changes, but the towns stay stuck. To let the organiser sign everywhere widens its trust |
| Servers go by the boards in their logs | Boards reach only their audience, and amendments reach everybody, voters too. Replicas would judge one amendment differently |
| **The amendment carries one board, as an order does** | Chosen. It costs 4 bytes without a successor. One board is enough, since each has two seats or more |

A board can rest on backers from further up, so a voter's part of the manifest needs them. With every ancestor, a part at full size had 10,498 bytes and failed its test. It now goes up only past offices of two.

**A replaced official still counts.** `amend sign` now asks before it completes an amendment. A check at the server's door was dropped on paper: a server posts its own old amendment to a peer that missed it, and would be refused. A thief needs only one server that has not heard, after which links must spread it (*replaced-official-has-help*).

**A holder's replaced key stood in for the holders.** A town gave it deposits, and published its share as the act of that holder's officials. Both now take a key in force. The price is one more step where all keys in a backup were replaced and every machine is lost: an amendment first.

**The flood was worse than it was written down.** The limit of 16 applied to what came unasked. But a server that meets an unknown key asks for amendments, and took all that came. By the code, two full answers would have left it with a file that it could not read at its next start, and a list that no reader could fetch. An auditor took all from the liar too.

| Option | |
| --- | --- |
| Everybody keeps a server's 16 latest | All would agree, but a lying holder could push out a key that an honest town has logged |
| **Servers limit all that comes from outside. Readers limit what an office says of itself** | Chosen. An office can then spoil only its own records. A limit in bytes came with it, since a board makes an amendment up to twenty times as large |

A reader must still take the union of what honest offices have logged (*scattered-amendments*). Its test shows that growth with two offices, and does not fill 8 MiB. An archive with one list for each office would end it.

Release 0.10.0 went on with [replaced officials](bugs/replaced-official-amends-a-server.md), [two old keys](bugs/replaced-keys-sign-a-seal.md) and [the flood](bugs/scattered-amendments.md).

## What it costs

Without amendments: one atomic load for each signature check, message and frame, and one parked goroutine. No entry, timer, byte on a link or request is added. The page's client grew by 17 kB with this and the test vote, of which 13 [were won back](page-weight.md#after-linking). A part of the manifest also has the parents of its holders' and relays' offices.

With one: about 340 bytes on each link, on each connection of a voter who needs it, and in one entry of every office's log. An old signature takes one more check for each later key of its server. The amended server starts anew, which for a leader is one orderly failover.
