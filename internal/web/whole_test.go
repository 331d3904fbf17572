package web

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"referendum/internal/base/must"
)

func TestReadersOfAWholeFileShareOneCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := wholeFiles{made: map[string]wholeFile{}}
		get := func() *byte {
			return &must.Get(files.get("csv", func(w io.Writer) error {
				_, err := io.WriteString(w, "all")
				return err
			}))[0]
		}
		first := get()
		if get() != first {
			t.Error("a second reader has a copy of its own")
		}
		if time.Sleep(2 * wholeFor); get() == first {
			t.Error("an old file is served")
		}
	})
}
