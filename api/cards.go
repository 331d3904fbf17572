package api

import "referendum/record"

// A Card is what became of one card of a registration, by the id of each referendum that it was for
// and that is put to the card's class and place.
type Card map[string]CardFate

// A CardFate is what became of a card in one referendum.
type CardFate struct {
	Outcome CardOutcome  `json:"outcome"`
	Desk    string       `json:"desk,omitempty"`  // that registered the first card, if this is a second
	Cause   record.Cause `json:"cause,omitempty"` // if the credential was cancelled
}

// A CardOutcome says whether a card's paper ballot counts, and if not, why.
type CardOutcome string

// The outcomes.
const (
	Registered   CardOutcome = "registered"  // by this registration, and by no other
	Repeated     CardOutcome = "repeated"    // the same desk registered it earlier, from the same tray
	SecondCard   CardOutcome = "second-card" // it was registered from another tray
	VotedOnline  CardOutcome = "voted"
	WasCancelled CardOutcome = "cancelled"
	PollsClosed  CardOutcome = "closed"
	NoVote       CardOutcome = "no-vote" // no order has issued the letter for this referendum
)
