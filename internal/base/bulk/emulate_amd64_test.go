package bulk

import (
	"golang.org/x/sys/cpu"

	"referendum/internal/base/bulk/ifma"
)

// emulating runs fn with AVX2 for any number of points, if this processor can.
func emulating(fn func()) {
	if !cpu.X86.HasAVX2 || !cpu.X86.HasFMA {
		return
	}
	defer func(before bool) { ifma.Emulated, tunedForFew = before, false }(ifma.Emulated)
	ifma.Emulated, tunedForFew = true, true
	fn()
}
