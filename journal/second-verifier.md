# The second verifier, with encrypted ballots

## The problem

From release 0.7.0 a count is no longer read off the log. It follows from a proof in each ballot, a sum, and two shares. The verifier in JavaScript
could not even read the new manifest, so one program alone vouched for all of that.

## Choices

Only the option in bold was built.

| question | option | why, or why not |
| --- | --- | --- |
| The group | **noble-curves** | It was there for odd Ed25519 signatures, and shares nothing with the Go library. It is slow: its field is JavaScript's big integers |
| | libsodium in WebAssembly | Not tried. It would be a second dependency |
| Proofs | **512 ballots in one equation, each of their three equations under a random weight of 128 bits** | If that fails, each ballot is checked alone, which names the first false entry |
| Testing a lie | **Sign all above it afresh** | A changed byte in a log fails at the root, and never reaches the proof. So the tests hold a prover, and redo the closing, the records and the shares. A rehearsal's secrets are public, so they can do that to a real archive too. With no lie, they get its seal back byte for byte |

## What it costs

A rehearsal of 10,152 ballots with two options, in batches of 100, on a busy AMD EPYC. The two programs ran alternately, five times each.

| program | CPU-seconds | ballots a CPU-second | peak memory |
| --- | --- | --- | --- |
| `node verifier/recount.js` | 32 to 38 | 270 to 315 | 145 to 173 MB |
| `referendum audit`, with AVX-512 IFMA | 0.53 to 0.62 | 16,000 to 19,000 | 72 to 86 MB |

It uses one core, so 22 million ballots would take about 21 hours. In a profile of the gauntlet's archive, the equations took 4.1 s and decoding
the ballots' points 2.5 s, of about 11.

## What the manual got wrong

The proofs, keys, transcripts, blames and decisions were written from the manual, and agreed with the audit on the first real archive. Then they were compared with the Go source.

- The manual gave the body of a run's receipts as version 2, and it was 3. The verifier passed over such a body, so it missed receipts for a run that the log lacks.
  Its test passed, because the test signed the manual's body, which the audit also takes. A review found it.
- The audit takes a municipal seal without its `closed` line, where the manual read as if one were required. The verifier now takes it too; no total depends on it.
- The manual did not say what contradicts a seal, or that `paper` and `uncounted` must be the sums of the slots.

The audit refused two verdicts on one run, which the verifier had let pass.
