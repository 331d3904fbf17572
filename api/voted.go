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
	// Paper has the ids of those for which the credential was cancelled for a vote on paper.
	Paper []string `json:"paper,omitempty"`
}
