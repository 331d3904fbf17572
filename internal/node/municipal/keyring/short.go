package keyring

import (
	"slices"

	"referendum/federation"
	"referendum/wire"
)

// An opening begins with its version and the signed key set, which can be twice as long as all else
// that a question adds to the log. The log has that set already, so an entry keeps only its signatures.

// withKeySet returns an entry or effect with another mark and another body of the key set, or nil if it is malformed.
func withKeySet(marked []byte, mark byte, body []byte) []byte {
	r := wire.NewReader(marked[1:])
	version, keys := r.Take(1), federation.ReadStatement(r)
	if keys.Body = body; r.Err() != nil {
		return nil
	}
	return slices.Concat([]byte{mark}, version, keys.Append(nil), r.Rest())
}
