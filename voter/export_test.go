package voter

// Stocked returns how many envelopes are ready to be sealed.
func (s *Session) Stocked() int { return len(s.stock.unsealed) }
