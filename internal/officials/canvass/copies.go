package canvass

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/record"
	"referendum/wire"
)

// CopiesSuffix follows a manifest's name in that of the directory for [Copies].
const CopiesSuffix = ".returns"

// Copies are those of the returns that have left this machine. A return stays public when the office that has it is down or
// has lost it. A second count that differs by one late envelope would show that envelope, so each is held against the copies too.
// The zero value keeps none.
type Copies struct {
	Dir string
	// Warn is told of a copy that cannot be read or written. That keeps no town from making its return.
	Warn func(error)
}

const copiesVersion = 1

// keep writes one file for some drafts that are about to be sent. The function that it returns
// takes the error of each, and drops those that no office has taken for certain.
func (c Copies) keep(drafts []Draft) (settle func(errs []error)) {
	path, kept := filepath.Join(c.Dir, rand.Text()), 0
	write := func(errs []error) {
		var texts [][]byte
		for i, d := range drafts {
			if !d.Filed && !errors.Is(errs[i], api.ErrRefused) && !IsTooEarly(errs[i]) {
				texts = append(texts, d.Filing().Text)
			}
		}
		if c.Dir == "" || len(texts) == kept {
			return
		}
		kept = len(texts)
		data := wire.AppendList([]byte{copiesVersion}, texts, wire.AppendBytes)
		if err := cmp.Or(os.MkdirAll(c.Dir, 0o700), durable.Replace(path, durable.Secret, data)); err != nil {
			c.Warn(fmt.Errorf("this machine cannot keep its copy of the returns, by which it guards a later count's secrecy: %w", err))
		}
	}
	write(make([]error, len(drafts)))
	return write
}

// read returns those of one vote. The directory may also have those of an earlier one, whose manifest had the same name.
func (c Copies) read(m *federation.Manifest) (sent []*record.Return) {
	if c.Dir == "" {
		return nil
	}
	files, err := os.ReadDir(c.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.Warn(err)
	}
	for _, file := range files {
		path := filepath.Join(c.Dir, file.Name())
		data, err := os.ReadFile(path)
		r := wire.NewReader(data)
		r.Version(copiesVersion)
		texts := wire.ReadList(r, math.MaxInt32, func(r *wire.Reader) []byte { return r.Bytes(record.MaxDocumentSize) })
		if err := cmp.Or(err, r.Done()); err != nil {
			c.Warn(fmt.Errorf("the copy of returns in %s cannot be read: %w", path, err))
		}
		for _, text := range texts {
			if f, err := record.OpenFiling(m, text); err == nil && f.Return != nil {
				sent = append(sent, f.Return)
			}
		}
	}
	return sent
}
