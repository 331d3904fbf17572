# Eight lanes without IFMA

## The problem

The [eight lanes](encryption.md) needed AVX-512 IFMA. Any other processor decoded and combined its points with the library. A ballot of twelve options has 18 points, and on a Zen 3 each took about 9 µs at every replica.
An office with 32 such questions and one core served about 120 voters a second. That was one reason why its [total came late](bugs/deadline-lodges-the-line.md).

## The options

These are counts on paper, of vector operations for four numbers, with the carry. A Zen 3 does four a cycle.

| Way | Product | Square | |
| --- | --- | --- | --- |
| Ten limbs of 25.5 bits, by `VPMULUDQ` | 245 | 149 | Not built. Every table, bucket and encoding would need a second layout |
| Our five limbs, split in halves for Karatsuba's method | 242 | 168 | Not built |
| **Our five limbs as floats, with two fused multiply-adds for each pair** | 181 | 129 | Chosen |

Emmart, Zheng and Weems round towards zero. Split at 2⁵¹, the trick works in the usual rounding mode, so no control register is touched. The price is a tighter bound on limbs: 2⁵¹ + 2¹⁷, where it was 2⁵².
Two places broke that, the constant 2d and the negation of a table's entry. Random points would hardly ever have shown it, so `TestTheFieldIsExactAtItsBounds` draws limbs at the bounds.

One generator writes both bodies of each function from the same formulas, and all the Go code is shared. The body for IFMA has the same instructions as before.

## What it gains

`go test ./internal/base/bulk -run none -bench EachPoint -cpu 1`, once, on a Zen 3. The limit is from the counts above, at 4 GHz.

| µs for a point | Library | AVX2 | Limit |
| --- | --- | --- | --- |
| Decode | 4.8 | 1.2 | 0.59 |
| Combine, in 800 | 4.5 | 2.5 to 2.8 | 1.2 |
| A multiple of the base | 12.1 | 4.5 to 5.4 | |
| X25519 | 39 | 12 to 14 | |

In `faults/overload-32` the office went from 1.2 to 2.6 runs a second, in the seconds before anybody had to lodge.

**Few points lose,** since empty lanes cost as much as full ones. On a Zen 5, three points cancel in 198 µs against the library's 68, sixteen in 260 against 245, and 32 in 376 against 471. So a list takes the lanes from 20 points on, and X25519 from four.
Public multiples of the base stay with their large tables, which are a sixth quicker. One loss remains: a single secret multiple of the base takes 31 µs, where it took 14. A run's commitments gain only an eighth.

## A lane for each parcel

A mix agreed on each parcel's key with the library, one at a time. Each of its commitments spread one scalar over the lanes, which took 31 doublings and additions beside the 16 that count. Now each parcel has a lane, and the two generators have a table for every window.

These are µs for a ballot in a batch of 100, as medians of three alternating runs on a busy Zen 5.

| | IFMA, before | After | AVX2, before | After |
| --- | --- | --- | --- | --- |
| A holder mixes | 119 | 46 | 211 | 117 |
| The office checks that, and mixes | 136 | 63 | 255 | 142 |
