package setup

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"referendum/internal/base/durable"
)

// A folderRecord is a public file of lines, in which one command leaves what a later one in the same folder must know.
type folderRecord struct{ name, header, of string }

// read returns the lines after the header. It takes a record that does not exist for an empty one.
func (r folderRecord) read(folder string) ([]string, error) {
	lines, err := ParseFile(filepath.Join(folder, r.name), maxServedBytes, func(file []byte) ([]string, error) {
		lines := strings.Split(strings.TrimSpace(string(file)), "\n")
		if lines[0] != r.header {
			return nil, fmt.Errorf("this is not a record of %s", r.of)
		}
		return lines[1:], nil
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return lines, err
}

// add appends the lines that the record lacks, if the folder can be written.
func (r folderRecord) add(folder string, more []string) error {
	lines, err := r.read(folder)
	if err != nil || len(more) == 0 {
		return err
	}
	for _, line := range more {
		if !slices.Contains(lines, line) {
			lines = append(lines, line)
		}
	}
	if err := durable.Replace(filepath.Join(folder, r.name), durable.Public, []byte(r.header+"\n"+strings.Join(lines, "\n")+"\n")); !unwritable(err) {
		return err
	}
	return nil
}
