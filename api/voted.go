package api

import (
	"encoding/hex"

	"referendum/sig"
)

// VotedDir holds a [Voted] for each credential on a municipal office's roll.
const VotedDir = "voted/"

// VotedName returns the name of a credential's [Voted].
func VotedName(credential sig.PublicKey) string { return VotedDir + hex.EncodeToString(credential[:]) }

// Voted is one replica's unsigned word on where a credential has its token.
type Voted struct {
	Referenda []string `json:"referenda"` // ids
	// Held has the ids of those in which its ballot waits for the floor, or was waiting at the close.
	Held []string `json:"held,omitempty"`
	// Paper has the ids of those in which the resident votes on paper.
	Paper []string `json:"paper,omitempty"`
	// Cancelled has the ids of those in which an order has taken the credential's right to vote online, for paper or any other cause.
	Cancelled []string `json:"cancelled,omitempty"`
	// NotAsked has the ids of the office's referenda that are put only to other classes or places.
	NotAsked []string `json:"not_asked,omitempty"`
	// NotServed has the ids of those that have closed online, and whose seals take the credential as not served.
	NotServed []string `json:"not_served,omitempty"`
	// Reinstated is how often a cancellation of the credential has been undone.
	Reinstated int `json:"reinstated,omitempty"`
	// Withdrew has what a reinstatement of the credential must list; see record.Withdrew.
	Withdrew []string `json:"withdrew,omitempty"`
	// Replaces is the credential of the lost letter, if this one was issued in its place.
	Replaces sig.PublicKey `json:"replaces,omitzero"`
}

// Rights are what orders have left one credential.
type Rights struct {
	Paper      []int // the referenda in which its resident votes on paper
	Held       []int
	Cancelled  []int
	NotAsked   []int
	NotServed  []int
	Reinstated int
	Withdrew   []string
	Replaces   sig.PublicKey
}
