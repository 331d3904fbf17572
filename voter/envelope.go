package voter

import (
	"errors"
	"fmt"

	"referendum/federation"
	"referendum/internal/server/ohttp"
	"referendum/protocol"
	"referendum/sig"
)

// An envelope is one request about a token, sealed so that only the office can
// read it. The key comes from the manifest, so an office cannot hand each voter
// a key of their own, and all envelopes have one size.
type envelope struct {
	manifest *federation.Manifest
	office   int
	token    sig.PublicKey
	sealed   []byte
	pending  *ohttp.Pending
}

// A stock holds envelopes that are made before the voter queues, so that no relay
// waits for their keys. Each is handed out once, and none is saved.
type stock struct{ unsealed []*ohttp.Unsealed }

func (s *stock) fill(gateway [32]byte, count int) {
	for len(s.unsealed) < count {
		next, err := ohttp.NewUnsealed(gateway)
		if err != nil {
			return // next meets the same error, and reports it
		}
		s.unsealed = append(s.unsealed, next)
	}
}

func (s *stock) next(gateway [32]byte) (*ohttp.Unsealed, error) {
	if len(s.unsealed) == 0 {
		return ohttp.NewUnsealed(gateway)
	}
	next := s.unsealed[0]
	s.unsealed = s.unsealed[1:]
	return next, nil
}

// envelope seals a request in the next envelope. The stock must be for that office.
func (s *stock) envelope(m *federation.Manifest, office int, token sig.PublicKey, path string, body []byte) (*envelope, error) {
	next, err := s.next(m.Offices[office].Gateway)
	if err != nil {
		return nil, fmt.Errorf("making an envelope: %w", err)
	}
	sealed, pending, err := next.Seal(ohttp.Request{Method: "POST", Path: path, Body: body}, protocol.RequestPadding)
	if err != nil {
		return nil, fmt.Errorf("sealing an envelope: %w", err)
	}
	return &envelope{m, office, token, sealed, pending}, nil
}

// open returns the office's answer. The error is a [protocol.Refusal] only if
// the office signed one about this token.
func (e *envelope) open(reply []byte, memo *sig.Memo) ([]byte, error) {
	response, err := e.pending.Open(reply)
	if err != nil {
		return nil, fmt.Errorf("the office's reply: %w", err)
	}
	switch response.Status {
	case protocol.StatusDone:
		return response.Body, nil
	case protocol.StatusRefused:
		return nil, openRefusal(e.manifest, e.office, e.token, response.Body, memo)
	}
	return nil, fmt.Errorf("the office's reply has status %d", response.Status)
}

// openRefusal returns a [protocol.Refusal], or else the reason not to believe it.
func openRefusal(m *federation.Manifest, office int, subject sig.PublicKey, signed []byte, memo *sig.Memo) error {
	refusal, err := protocol.CheckRefusal(m, office, signed, memo)
	switch {
	case err != nil:
		return fmt.Errorf("the office's refusal: %w", err)
	case refusal.Subject == subject, refusal.Subject == sig.PublicKey{}:
		return refusal
	}
	return errors.New("a refusal meant for somebody else")
}
