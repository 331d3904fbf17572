package main

import (
	"os"
	"sync/atomic"
)

// stdout is where commands print. It keeps the first error, so that no command succeeds whose answer was lost.
var stdout = new(output)

type output struct{ err atomic.Pointer[error] }

func (o *output) Write(p []byte) (int, error) {
	n, err := os.Stdout.Write(p)
	if err != nil {
		o.err.CompareAndSwap(nil, &err)
	}
	return n, err
}
