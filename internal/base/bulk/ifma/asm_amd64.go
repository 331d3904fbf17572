package ifma

import "golang.org/x/sys/cpu"

// Supported reports whether this processor has AVX-512 IFMA.
var Supported = cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ

// Emulated reports whether the package runs on AVX2 instead. Only tests change it.
var Emulated = !Supported && cpu.X86.HasAVX2 && cpu.X86.HasFMA

//go:noescape
func mulEach(out, a, b *element, count int)

//go:noescape
func addEach(out, a, b *element, count int)

//go:noescape
func subEach(out, a, b *element, count int)

//go:noescape
func reduce(a *element, masks *[2]uint8)

//go:noescape
func blend(out, a *element, chosen uint64)

//go:noescape
func squareEach(first, last *element, times int)

//go:noescape
func addPrepared(p *points, r *room, q *prepared)

//go:noescape
func addMultiple(p *points, r *room, t *table, d *digits)

//go:noescape
func addShared(p *points, r *room, q *prepared, d *digits)

//go:noescape
func takeBuckets(p *points, r *room, b *buckets, d *digits)

//go:noescape
func addToBuckets(p *points, r *room, b *buckets, d *digits, q *uint64)

//go:noescape
func double(p *points, r *room, times int)

//go:noescape
func ladder(s *rungs, swaps *[256]byte)
