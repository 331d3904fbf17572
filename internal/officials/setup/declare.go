package setup

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"strings"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/internal/base/plaintext"
	"referendum/merkle"
	"referendum/record"
)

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

var (
	errNoDocuments = errors.New("it is no file of signed orders or declarations, such as the first official's command writes. A key is given with --key")
	documentHead   = regexp.MustCompile(`^referendum [a-z -]+ v\d+\nmanifest `)
)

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
		if !found && !documentHead.MatchString(body) {
			return errNoDocuments // and it may be a key or a list of codes, so nothing of it is shown
		} else if !found {
			return fmt.Errorf("%w: %.2000q", ErrSaysOtherwise, body)
		}
		if err := d.TakeSignatures(m, []byte(one)); err != nil {
			return err
		}
	}
	return nil
}
