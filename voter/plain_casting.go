//go:build casting

package voter

import (
	"referendum/federation"
	"referendum/wire"
)

// The page's client for casting is never loaded for a vote with plain ballots, and is smaller without them.
func readPlainToken(r *wire.Reader, version int, _ *federation.Manifest) Token {
	r.Fail("no wallet of this vote has the version %d", version)
	return Token{}
}
