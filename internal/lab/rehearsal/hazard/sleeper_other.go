//go:build !linux

package hazard

func newSleeper() sleeper { return plainSleeper{} }
