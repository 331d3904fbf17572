package recordtest

import (
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/sig"
)

// SignAnew replaces a document's signatures with those of some officials of a board.
func SignAnew(f *federationtest.Federation, d *record.Document, board *federation.Board, keys ...sig.PrivateKey) {
	d.Signatures = nil
	must.Do(d.UseBoard(f.Manifest, board))
	for i := range keys {
		must.Do(d.Sign(f.Manifest, &keys[i]))
	}
}
