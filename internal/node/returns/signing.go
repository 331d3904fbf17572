package returns

import (
	"time"

	"referendum/federation"
	"referendum/record"
)

const (
	// signAfter lets entries that come together share one total.
	signAfter = 20 * time.Millisecond
	// signAgain is how often a replica that has no majority for its total starts asking anew.
	signAgain = 5 * time.Second
)

// signSoon is also for a retired replica. All that it has applied has counted, so the book did have that total.
func (r *Registry) signSoon(s *shelf) {
	if s.signing || !r.status.Ready || s.signed() == s.Len() {
		return
	}
	s.signing = true
	r.Host.After(signAfter, func() {
		s.signing = false
		r.sign(s)
	})
}

func (r *Registry) sign(s *shelf) {
	size := s.Len()
	r.Cosign.Ask(record.PurposePaper, s.TotalText(), func(signed federation.Statement) {
		if total, err := record.TrustPaperTotal(r.m, signed); err == nil && size > s.signed() {
			s.total = total
			s.outbox.Send()
		}
	})
	if !s.insisting {
		s.insisting = true
		r.Host.After(signAgain, func() {
			s.insisting = false
			r.signSoon(s)
		})
	}
}

// Says reports whether a text is the total of one of the books, now or at an earlier size. So
// replicas need not stop at the same entry to agree on a total.
func (r *Registry) Says(text []byte) bool {
	total, err := record.TrustPaperTotal(r.m, federation.Statement{Office: r.self.Office, Body: text})
	if err != nil || !r.status.Ready {
		return false
	}
	s := r.shelves[total.Referendum]
	return s != nil && total.Size <= s.Len() && s.Prefix(total.Size).CheckTotal(total) == nil
}
