package ballotbox

import (
	"slices"

	"referendum/federation"
	"referendum/record"
)

// Refused returns the names of the lodgements that the box will not take from a voter: those that a cancellation has
// withdrawn. A leader could otherwise log one again after a reinstatement, and it would count in place of her next choice.
// There are none under an older manifest, whose logs must give the same seal as in earlier releases.
func (b *Box) Refused(voter int) []string {
	if b.manifest.Version < federation.SteadyVersion {
		return nil
	}
	return b.Withdrew(voter)
}

func (b *Box) isRefused(voter int, g Lodgement) bool {
	names := b.Refused(voter)
	return names != nil && slices.Contains(names, record.NameOf(g.Deposit.Stub()))
}
