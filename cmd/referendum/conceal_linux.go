package main

import (
	"os"
	"strings"
	"unsafe"
)

// concealArguments takes all but the command's name out of the list of processes, which every
// user of the machine can read. Linux shows the very memory that os.Args points into.
func concealArguments() {
	shown := os.Args
	os.Args = make([]string, len(shown))
	for i, arg := range shown {
		os.Args[i] = strings.Clone(arg)
	}
	// The arguments lie one after another, each ended by a zero.
	start, size := unsafe.StringData(shown[0]), 0
	for _, arg := range shown {
		if arg != "" && unsafe.Pointer(unsafe.StringData(arg)) != unsafe.Add(unsafe.Pointer(start), size) {
			return
		}
		size += len(arg) + 1
	}
	memory, title := unsafe.Slice(start, size), os.Args[0]+" "+os.Args[1]
	if clear(memory[copy(memory, title):]); size > len(title)+1 {
		// Linux then stops at the first zero, and so does not show how long a choice was.
		memory[size-1] = ' '
	}
}
