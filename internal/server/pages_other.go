//go:build !linux

package server

// gatherPages has no way to ask for huge pages here.
func gatherPages() {}
