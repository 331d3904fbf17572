//go:build !linux

package setup

import "os"

// birthOf says nothing: other systems let a copy take its original's time of birth.
func birthOf(*os.File) string { return "" }
