package setup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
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

// SignDeclaration adds signatures to a declaration. If file is not empty, it
// carries the signatures from one official to the next: those in it are taken
// over, and all are written back.
//
// Each official states the declaration anew, so nobody signs one unread.
func SignDeclaration(m *federation.Manifest, d *record.Declaration, keys []sig.PrivateKey, file string) error {
	if file != "" {
		if err := takeSignatures(m, d, file); err != nil {
			return err
		}
	}
	for i := range keys {
		if err := d.Sign(m, &keys[i]); err != nil {
			return fmt.Errorf("key %d of %d: %w, %s", i+1, len(keys), err, m.Offices[m.Offices[d.Office].Parent].ID)
		}
	}
	if file == "" {
		return nil
	}
	return renameio.WriteFile(file, d.Encode(), durable.Public)
}

func takeSignatures(m *federation.Manifest, d *record.Declaration, file string) error {
	earlier, err := parseFile(file, record.MaxDeclarationSize, func(text []byte) (*record.Declaration, error) {
		return record.ParseDeclaration(m, text)
	})
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case earlier.Hash() != d.Hash():
		return fmt.Errorf("%s declares something else: that %s failed in %s, because %q",
			file, m.Offices[earlier.Office].ID, m.Referenda[earlier.Referendum].ID, earlier.Reason)
	}
	d.Signatures = earlier.Signatures
	return nil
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
