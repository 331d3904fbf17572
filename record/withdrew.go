package record

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"referendum/federation"
	"referendum/lodging"
)

// A cancellation withdraws a held ballot. After a reinstatement its voter may cast another, and an office that
// dropped that one could say that it had come before the cancellation. So the officials sign, in the reinstatement,
// which ballots were withdrawn. A ballot that is made afterwards cannot be on their list.

const (
	withdrewKey = "withdrew"
	// MaxWithdrew is the most ballots that one credential can have had withdrawn.
	MaxWithdrew = federation.MaxLanes * MaxReinstatements
	// NameSize is the length of what [NameOf] returns.
	NameSize = 2 * sha256.Size
)

// Withdrew names the held ballots that the cancellations of one credential have withdrawn so far, each by [NameOf].
type Withdrew struct{ Names []string }

// NameOf returns the name of a lodgement in a [Withdrew].
func NameOf(stub lodging.Stub) string { return fmt.Sprintf("%x", sha256.Sum256(stub[:])) }

// Explains reports whether the cancellations that a reinstatement follows may have withdrawn
// the lodgement of a name. One without a list explains any.
func (r *Reinstatement) Explains(name string) bool {
	return r.Withdrew == nil || slices.Contains(r.Withdrew.Names, name)
}

// appendLine appends nothing if there is no list.
func (w *Withdrew) appendLine(m *federation.Manifest, body []byte) ([]byte, error) {
	isFalse := func(name string) bool {
		hash, _ := hex.DecodeString(name)
		return len(hash) != sha256.Size || hex.EncodeToString(hash) != name
	}
	switch {
	case w == nil:
		return body, nil
	case m.Version < federation.LineageVersion:
		return nil, malformed("a reinstatement under this manifest cannot list withdrawn ballots")
	case len(w.Names) > MaxWithdrew || slices.ContainsFunc(w.Names, isFalse):
		return nil, malformed("the withdrawn ballots must be at most %d hashes, in lowercase hexadecimal", MaxWithdrew)
	}
	words := append([]string{withdrewKey, fmt.Sprint(len(w.Names))}, w.Names...)
	return append(append(body, strings.Join(words, " ")...), '\n'), nil
}

func (p *textParser) withdrew() *Withdrew {
	if !p.has(withdrewKey) {
		return nil
	}
	w := new(Withdrew)
	for range min(p.key(withdrewKey).number(), MaxWithdrew+1) {
		w.Names = append(w.Names, p.word())
	}
	return w
}
