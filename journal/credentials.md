# What a credential is, and who makes it

## The problem

A voter must be able to type their credential from a letter, and it must be an Ed25519 key, because neighbours in a
batch check each other's signatures against the roll. Rolls are public, so anyone can test guesses at a code offline,
for as long as they like, and one guess is a guess at every key of a roll at once. The largest roll has a million keys.

## Options

Costs are for one derivation on one core of a shared 32-core Xeon 2.8 GHz VM, from a throwaway `testing.Benchmark`.
The last two columns are arithmetic from them.

| The code holds | Symbols to type | One key | 22 million keys | To hit one key in a roll of a million |
| --- | --- | --- | --- | --- |
| a whole seed | 52 + 4 | 12 µs | 4.5 core-minutes | out of reach |
| **100 bits, through SHA-256** | **20 + 4** | **12 µs** | **4.5 core-minutes** | **2⁸⁰ derivations** |
| 80 bits, through PBKDF2 with 2¹⁶ rounds | 16 + 4 | 11 ms | 68 core-hours | 2⁶⁰, each 900 times dearer: worth 2⁷⁰ |
| 80 bits, through Argon2id (19 MiB, 2 passes) | 16 + 4 | 45 ms | 272 core-hours | 2⁶⁰, each 3,600 times dearer: worth 2⁷² |

A slow hash buys 10 to 12 bits, which is a little over two symbols. It would cost the capital hours of import and every
phone a pause, and would make a rehearsal with real credentials impossible. One more group of four is the better buy.

## The choice

- The office's id is part of the derivation, so a guess aims at one roll and not at all 22 million keys.
- The id also starts the code, so a voter types one thing and never picks an office from a list of 1,800.
- The checksum has 20 bits and covers the id. A slip is caught on the device, before any server hears of it.
  `TestTypingErrorsAreCaught` tries every substitution, omission, doubling and swap of one code.
- The manifest is not part of the derivation, because the manifest holds the roll's root and so comes later.
- `roll import` serves one office. One pass that made all 1,800 rolls would be quicker than 1,800 passes, but would
  put every credential of the federation on one disk.

## What it costs

- An office sees the codes that it prints, and could vote for residents who stay at home. It cannot add voters
  unnoticed, since `roll check --manifest` holds each roll's size against the register. Keys made on the voters' own
  devices would close this gap, at the price of a registration step for 22 million people.
- A lost letter cannot be replaced: the roll is frozen, and has no way to revoke a key.
- Ids must differ by more than case and dashes, since codes forgive both. The first test tree with more than ten
  children tripped over this, with `O-10` and `O-1-0`.
