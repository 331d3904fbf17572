// The ways to jam a run, by their numbers in a verdict. Only version 1 has shares, only 2 escrows, and only 3 commitments.
export const offences = { none: 0, wrongShare: 1, wrongSeed: 2, wrongVector: 3, wrongEscrow: 4, wrongCommitment: 5 };
