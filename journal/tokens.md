# What a token is

Superseded by [encryption](encryption.md).

## The problem

Casting had to be twice as fast as etcd, and was 1.1 to 1.9 times. Every replica checks every ballot, and with Ed25519 those three checks were 43% of the cost.
Two rounds of tuning had found 2 µs of 84 ([casting.md](casting.md)), and we had concluded that only trusting one replica's check would do.

That took the signature as given. But a token signs once, and all that it can say is the number of an option. A signature for any message is far more than that needs.

## Options

Times are for one ballot on one Zen 5 core, from `go test ./sig -bench .`.

| a token is | to check | to make and sign | why, or why not |
| --- | --- | --- | --- |
| An Ed25519 key | 11 to 20 µs in a batch | 24 µs | The starting design |
| The same, and the voter sends its points unpacked | about 6 µs, by the profile | | Not built. The fast library cannot take a point in that form |
| A hash of the choice and a secret | one hash | one hash | Not built. The choice would be fixed before the shuffle, so no question could be left for later |
| Two chains of hashes, Winternitz's signature of one digit (5e07ef1) | 0.5 µs; 4.8 with 32 options | 1.9 µs | Built, and replaced in dbf3295 |
| **The root of a tree over one secret for each option** | 0.6 µs | 7 µs | Chosen, for up to eight options |

The chains came first, since they fill the 64 bytes of the old signature for any number of options. We knew that two signed choices give away those between them, and had
written it down as a rule for clients. A review then broke that rule with an honest client: copy a wallet in which a question is open, vote *yes* from one copy and *blank*
from the other, and whoever sees both can sign *no*. A wallet that was a symbolic link made such a copy by accident.

In the tree no secret follows from another. To keep the 64 bytes, its nodes have 16, which leaves room for three levels. Forging one of a batch's 200 tokens then takes
about 2¹²⁰ hashes, and hitting one of their tags takes 2¹¹⁹ already. A referendum with more options keeps Ed25519, whose code the older votes need in any case.

**The manifest decides the kind,** by its version. If each client chose, the kind would split a batch's crowd by the release of its members' programs. A new version also let followers
refuse a run without a true spare, which [older logs had ruled out](deposit.md#a-relay-that-keeps-one-deposit).

## The result

`go run ./internal/lab/benchmark casting` on Zen 3, the two commits in turn. etcd is 3.4.23, at its best of three loads.

| | ballots a second | µs a ballot | etcd's puts a second | ratio |
| --- | --- | --- | --- | --- |
| Ed25519 (84add1d) | 17,000; 19,900; 18,500 | 164; 140; 150 | 15,900; 11,300; 16,500 | 1.07; 1.76; 1.12 |
| the tree (feb229a) | 30,600; 26,000; 31,500 | 90; 102; 87 | 16,000; 12,600; 12,400 | 1.91; 2.07; 2.54 |

On Zen 5, with the chains, it was 2.57 times that etcd, and 3.41 times etcd 3.7.5, which was the slower of the two. Opening the envelope is now 58% of a ballot, and checking it 4%.

We expected the change to cost tests nothing, and were wrong twice. A token now depends on its run, so the test that a reused token is noticed could no longer fail. And the followers' check of the spare
stopped several lies before the defence that their tests were about. Those tests now run under both versions.
