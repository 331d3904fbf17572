package spool

import (
	"bufio"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStalledReaderHoldsNobodyUpAndLearnsWhatItMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines = 2 * room
		in, out := io.Pipe()
		var missed int64
		s := New(out, func(dropped int64) { missed += dropped })
		for i := range lines {
			_, _ = fmt.Fprintln(s, i)
		}
		go func() {
			s.End(time.Hour)
			_ = out.Close()
		}()
		var read int64
		for scanner := bufio.NewScanner(in); scanner.Scan(); {
			read++
		}
		if read < room || read+missed != lines {
			t.Errorf("%d lines came, and %d were said to be dropped", read, missed)
		}
	})
}

func TestEndDoesNotWaitForAStalledReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, out := io.Pipe()
		defer in.Close()
		s, began := New(out, nil), time.Now()
		_, _ = fmt.Fprintln(s, "stopped")
		if s.End(time.Second); time.Since(began) != time.Second {
			t.Errorf("it waited %v", time.Since(began))
		}
	})
}
