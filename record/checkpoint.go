package record

import (
	"encoding/base64"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"referendum/federation"
	"referendum/sig"
)

// PurposeCheckpoint stands for signatures on a checkpoint's text. C2SP has them
// made on the text itself, not on a labelled digest. They still serve for
// nothing else: the text is longer than a digest, and names the manifest.
const PurposeCheckpoint sig.Purpose = "checkpoint"

// Origin returns the C2SP name of a sealed log, which is also the name of the
// keys that sign its checkpoint.
func Origin(m *federation.Manifest, office, referendum int) string {
	return fmt.Sprintf("referendum/%x/%s/%s", m.Hash[:], m.Offices[office].ID, m.Referenda[referendum].ID)
}

// CheckpointText returns the C2SP checkpoint of a sealed log, unsigned.
func (s *Seal) CheckpointText(m *federation.Manifest) []byte {
	return fmt.Appendf(nil, "%s\n%d\n%s\n", Origin(m, s.Office, s.Referendum), s.Size, base64.StdEncoding.EncodeToString(s.Root[:]))
}

// SignCheckpoint signs a checkpoint's text.
func SignCheckpoint(key *sig.PrivateKey, text []byte) sig.Signature {
	return sig.Signature(ed25519.Sign(key[:], text))
}

// VerifyCheckpoint reports whether SignCheckpoint made s.
func VerifyCheckpoint(key sig.PublicKey, text []byte, s sig.Signature) bool {
	return ed25519.Verify(key[:], text, s[:])
}
