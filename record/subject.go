package record

import (
	"bytes"

	"referendum/federation"
	"referendum/sig"
)

// Subject returns the start of a body, which says what it speaks of. A sound office signs one
// seal, one checkpoint and one closing for each referendum, and one key set.
func Subject(purpose sig.Purpose, body []byte) []byte {
	lines := func(n int) []byte {
		parts := bytes.SplitAfterN(body, []byte("\n"), n+1)
		return bytes.Join(parts[:min(n, len(parts))], nil)
	}
	switch purpose {
	case PurposeSeal:
		return lines(4) // the heading
	case PurposeCheckpoint:
		return lines(1) // the origin
	case PurposeClosing:
		return body[:min(len(body), 1+4)] // the version and the referendum
	}
	return nil
}

// Ends reports whether a body is a seal or a closing in a referendum. It reads only the subject.
func Ends(m *federation.Manifest, purpose sig.Purpose, body []byte, referendum int) bool {
	switch subject := Subject(purpose, body); purpose {
	case PurposeSeal:
		return bytes.Contains(subject, []byte("\nreferendum "+m.Referenda[referendum].ID+"\n"))
	case PurposeClosing:
		return bytes.Equal(subject, Subject(purpose, (&Closing{Referendum: referendum}).Body()))
	}
	return false
}
