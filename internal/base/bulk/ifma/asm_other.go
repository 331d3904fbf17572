//go:build !amd64

package ifma

// Supported and Emulated report whether this processor can run the package, with AVX-512 IFMA or with AVX2.
const Supported, Emulated = false, false

const unsupported = "ifma: not on this processor"

func mulEach(_, _, _ *element, _ int)                         { panic(unsupported) }
func addEach(_, _, _ *element, _ int)                         { panic(unsupported) }
func subEach(_, _, _ *element, _ int)                         { panic(unsupported) }
func reduce(*element, *[2]uint8)                              { panic(unsupported) }
func blend(_, _ *element, _ uint64)                           { panic(unsupported) }
func squareEach(_, _ *element, _ int)                         { panic(unsupported) }
func addPrepared(*points, *room, *prepared)                   { panic(unsupported) }
func addMultiple(*points, *room, *table, *digits)             { panic(unsupported) }
func addShared(*points, *room, *prepared, *digits)            { panic(unsupported) }
func takeBuckets(*points, *room, *buckets, *digits)           { panic(unsupported) }
func addToBuckets(*points, *room, *buckets, *digits, *uint64) { panic(unsupported) }
func double(*points, *room, int)                              { panic(unsupported) }
func ladder(*rungs, *[256]byte)                               { panic(unsupported) }
