// The ways to jam a run, by their numbers in a verdict. Only version 1 has shares, and only version 2 escrows.
export const offences = { none: 0, wrongShare: 1, wrongSeed: 2, wrongVector: 3, wrongEscrow: 4 };
