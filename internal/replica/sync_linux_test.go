package replica

import (
	"errors"
	"os"
	"syscall"
	"testing"
)

func TestASyncReportsItsFailure(t *testing.T) {
	file, err := Dir(t.TempDir()).Open(LogFile)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		t.Error(err)
	}
	if file.Sync() == nil {
		t.Error("a closed file was synced")
	}

	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	if err := (&osFile{File: writer}).Sync(); !errors.Is(err, syscall.EINVAL) {
		t.Errorf("the kernel cannot sync a pipe, but Sync returned %v", err)
	}
}
