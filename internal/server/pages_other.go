//go:build !linux

package server

import "unsafe"

// gatherPages has no way to ask for huge pages here.
func gatherPages(unsafe.Pointer) {}
