package voter

import (
	"referendum/api"
	"referendum/federation"
	"referendum/protocol"
)

// A door sends the amendments that its voters need before any frame that depends on them. The
// wallet, and each file of receipts or proof, keeps them, so that it can be checked with the manifest alone.

// takeAmendments has the manifest learn from a frame of amendments, and reports whether it was one.
func takeAmendments(m *federation.Manifest, frame []byte) bool {
	kind, list := protocol.Split(frame)
	if kind == protocol.KindAmendments {
		_ = m.Amend(list) // a door that sends a false one could as well have sent none
	}
	return kind == protocol.KindAmendments
}

// receive returns the next frame of a connection that has no amendments.
func receive(m *federation.Manifest, conn Conn) ([]byte, error) {
	for {
		if frame, err := conn.Receive(); !takeAmendments(m, frame) {
			return frame, err
		}
	}
}

// amendmentsFor encodes those that the voters of an office need. It returns nil if there are none.
func amendmentsFor(m *federation.Manifest, office int) []byte {
	if amendments := m.AmendmentsFor(office); len(amendments) > 0 {
		return m.EncodeAmendments(amendments...)
	}
	return nil
}

// readAmended gives an answer that fails its checks a second try, if its replica knows amendments that the manifest lacked.
func readAmended(r api.Reader, read func(api.Reader) error) error {
	known := r.Manifest.AmendmentsDigest()
	err := read(r)
	if err == nil || api.Absent(err) {
		return err
	}
	if r.LearnAmendments() != nil || r.Manifest.AmendmentsDigest() == known {
		return err
	}
	return read(r)
}
