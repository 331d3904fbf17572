package setup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/internal/base/pause"
	"referendum/record"
	"referendum/sig"
)

// resubmitEvery is how long a declaration gets to reach its slot before it is
// sent again. A parent that is changing its leader may lose it.
const resubmitEvery = 250 * time.Millisecond

// SignDocument adds signatures to a declaration or order. If file is not empty, it
// carries the signatures from one official to the next: those in it are taken
// over, and all are written back.
//
// Each official states the document anew, so nobody signs one unread.
func SignDocument(m *federation.Manifest, d *record.Document, keys []sig.PrivateKey, file string) error {
	if file != "" {
		if err := takeSignatures(m, d, file); err != nil {
			return err
		}
	}
	for i := range keys {
		if err := d.Sign(m, &keys[i]); err != nil {
			return fmt.Errorf("key %d of %d: %w", i+1, len(keys), err)
		}
	}
	if file == "" {
		return nil
	}
	return renameio.WriteFile(file, d.Encode(), durable.Public)
}

func takeSignatures(m *federation.Manifest, d *record.Document, file string) error {
	_, err := parseFile(file, record.MaxDocumentSize, func(text []byte) (*record.Document, error) {
		err := d.TakeSignatures(m, text)
		if errors.Is(err, record.ErrOtherDocument) {
			body, _, _ := strings.Cut(string(text), "\nsignature ")
			err = fmt.Errorf("it declares something else than this command does: %q", body)
		}
		return d, err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// A Parent is the office above the one that failed. A remote.Client is one.
type Parent interface {
	Declare(ctx context.Context, parent int, declaration []byte) error
	Fillings(ctx context.Context, parent, referendum int) ([]record.Filling, error)
}

// SubmitDeclaration hands a complete declaration to the parent office until the
// child's slot is full, and returns what filled it. That may be the child's own
// seal, or an earlier declaration: whichever came first stays.
func SubmitDeclaration(ctx context.Context, m *federation.Manifest, to Parent, d *record.Declaration) (record.Filling, error) {
	parent := m.Offices[d.Office].Parent
	slot, _ := m.Offices[parent].Slot(d.Office)
	var refused error
	for {
		fillings, err := to.Fillings(ctx, parent, d.Referendum)
		switch {
		case err != nil:
			return record.Filling{}, err
		case !fillings[slot].Empty():
			return fillings[slot], nil
		case refused != nil: // and not because the slot had just filled
			return record.Filling{}, refused
		}
		refused = to.Declare(ctx, parent, d.Encode())
		if err := pause.For(ctx, resubmitEvery); err != nil {
			return record.Filling{}, err
		}
	}
}
