package api

import "time"

// ShuttingStatus says how a town stands to the rule by which it shuts its doors, in one referendum.
// Only its leader gives one, from a minute before last call until the close.
type ShuttingStatus struct {
	// Interruptions are the spans of that time in which the town cannot show that voters could reach it.
	Interruptions []Interruption `json:"interruptions,omitempty"`
	// LastVoter is when it last heard a voter, to the second. After a change of leader it is zero if that was before that time.
	LastVoter time.Time `json:"last_voter,omitzero"`
	// Shuts is when its doors shut if nothing more happens, or its hard stop if that is earlier.
	Shuts time.Time `json:"shuts"`
	// Owes says that voters may still be on their way back from one of the interruptions.
	Owes bool `json:"owes,omitempty"`
}

// An Interruption is one such span. Its cause is "down", "full", "cut-off" or "reported".
type Interruption struct {
	Cause string    `json:"cause"`
	From  time.Time `json:"from"`
	To    time.Time `json:"to"`
}
