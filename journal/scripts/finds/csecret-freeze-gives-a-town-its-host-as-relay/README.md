# `freeze` makes the office that runs a town's machines its relay or holder

Rank 1 by kind (one party has both sides of a secret), through a slip. The first case is also in 0.11.0. Promise: "Operators are kept apart" in docs/guarantees.md.

1. A says `office --operator B`, since B runs its machines. B runs its own, and names no operator. `freeze` gives A a relay at B without a word. `amend request` does take an office's id or name as an operator's.
2. New: A's operator has the name of an office that another operator runs. `freeze` takes that, but `amend request` then refuses every spare host of A's own operator.

Cause: `Manifest.Operators` takes an office without an operator for one that nobody else names, and `checkNewOperator` does not know the office's own.
