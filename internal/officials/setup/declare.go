package setup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/internal/base/pause"
	"referendum/internal/base/plaintext"
	"referendum/merkle"
	"referendum/record"
)

// resubmitEvery is how long a declaration gets to reach its slot before it is
// sent again. A parent that is changing its leader may lose it.
const resubmitEvery = 250 * time.Millisecond

// maxSignedFile has room for the orders of a long list of residents.
const maxSignedFile = 64 << 20

// SignDocuments adds signatures to declarations or orders. If file is not empty, it
// carries the signatures from one official to the next: those in it are taken
// over, and all are written back, with an empty line between two documents.
//
// Each official states the documents anew, so nobody signs one unread.
func SignDocuments(m *federation.Manifest, signers Signers, file string, documents ...*record.Document) error {
	if file != "" {
		if err := takeSignatures(m, documents, file); err != nil {
			return err
		}
	}
	var texts [][]byte
	for _, d := range documents {
		if err := d.UseBoard(m, signers.Boards...); err != nil {
			return err
		}
		for i := range signers.Keys {
			if err := d.Sign(m, &signers.Keys[i]); err != nil {
				return fmt.Errorf("key %d of %d: %w. A successor's key needs its %s file beside it", i+1, len(signers.Keys), err, appointmentSuffix)
			}
		}
		texts = append(texts, d.Encode())
	}
	if file == "" {
		return nil
	}
	return durable.Replace(file, durable.Public, bytes.Join(texts, []byte("\n")))
}

func takeSignatures(m *federation.Manifest, documents []*record.Document, file string) error {
	_, err := ParseFile(file, maxSignedFile, func(text []byte) (struct{}, error) { return struct{}{}, TakeSignatures(m, text, documents...) })
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// ErrSaysOtherwise means that the first official has signed something else than the second has stated.
var ErrSaysOtherwise = errors.New("it declares something else than this command does")

// TakeSignatures gives some documents the signatures in the content of a file that [SignDocuments] has written.
func TakeSignatures(m *federation.Manifest, file []byte, documents ...*record.Document) error {
	text, err := plaintext.ToUTF8(file)
	if err != nil {
		return err
	}
	// Mail and editors change the ends of lines.
	signed, body := map[merkle.Hash]string{}, ""
	for one := range strings.SplitSeq(strings.TrimSpace(strings.ReplaceAll(string(text), "\r\n", "\n")), "\n\n") {
		body, _, _ = strings.Cut(one, "\nsignature ")
		signed[sha256.Sum256([]byte(body+"\n"))] = one + "\n"
	}
	for _, d := range documents {
		one, found := signed[d.Hash()]
		if !found {
			return fmt.Errorf("%w: %.2000q", ErrSaysOtherwise, body)
		}
		if err := d.TakeSignatures(m, []byte(one)); err != nil {
			return err
		}
	}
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
	var refused, waiting error
	for {
		fillings, err := to.Fillings(ctx, parent, d.Referendum)
		switch {
		case err != nil:
			return record.Filling{}, errors.Join(waiting, err)
		case !fillings[slot].Empty():
			return fillings[slot], nil
		case refused != nil: // and not because the slot had just filled
			return record.Filling{}, refused
		}
		if refused = to.Declare(ctx, parent, d.Encode()); errors.Is(refused, api.ErrNotReady) {
			refused, waiting = nil, refused // its replicas have yet to agree on the time, or to hear from the holders
		}
		if err := pause.For(ctx, resubmitEvery); err != nil {
			return record.Filling{}, errors.Join(waiting, err)
		}
	}
}
