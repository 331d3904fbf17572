package office

import (
	"bytes"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/cosign"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/record"
	"referendum/shuffle"
)

// runsOver is how long a replica past the closing time must have seen no run before it shows
// its receipts without a close. A lying leader may keep that entry from it.
const runsOver = 10 * time.Second

// Signed implements public.Source.
func (n *Node) Signed(referendum int) (signed []federation.Statement) {
	var receipts []cosign.Proof
	for _, p := range n.cosign.Proofs() {
		switch {
		case p.Purpose == record.PurposeReceipt:
			receipts = append(receipts, p)
		case record.Ends(n.manifest, p.Purpose, p.Statement.Body, referendum):
			signed = append(signed, p.Statement)
		}
	}
	if n.municipal == nil || !n.office().Holds(referendum) {
		return signed
	}
	return slices.Concat(signed, n.furthestDocket(referendum), n.shown(receipts, referendum, signed != nil))
}

// furthestDocket returns the docket that promises a pool the most lodgements, if any does and
// voting is over. A seal that counts fewer is of a log that has lost some.
func (n *Node) furthestDocket(referendum int) []federation.Statement {
	if n.timeOrOwn().Before(n.closes(referendum)) {
		return nil
	}
	return n.cosign.FurthestDocket(referendum)
}

// shown returns the receipts that an auditor may need, and none while batches come. They are
// sorted by run, since their own order would tell in what order voters came.
//
// A seal or closing of this replica's log speaks for every run in that log: any log that lacks
// one has another. So a sound office shows no receipts at all.
func (n *Node) shown(receipts []cosign.Proof, referendum int, sealed bool) []federation.Statement {
	box, lane := n.municipal.box, n.office().LanesOf(referendum)
	over := sealed || box.Closed()&lane != 0
	if !over && n.timeOrOwn().Before(n.closes(referendum)) {
		return nil
	}
	type receipt struct {
		run shuffle.RunID
		federation.Statement
	}
	var found []receipt
	room := federation.MaxStatementBytes - 1<<20 // the rest is for a municipal office's seals and closings
	for _, p := range slices.Backward(receipts) {
		run, lanes, err := record.LanesOfBundle(p.Statement.Body)
		if err != nil || lanes&lane == 0 || sealed && box.Run(run).Stage == ballotbox.Issued {
			continue
		}
		if !over && n.host.Now() < p.Filed+runsOver {
			return nil
		}
		if room -= len(p.Statement.Append(nil)); room < 0 {
			break
		}
		found = append(found, receipt{run, p.Statement})
	}
	slices.SortFunc(found, func(a, b receipt) int { return bytes.Compare(a.run[:], b.run[:]) })
	statements := make([]federation.Statement, len(found))
	for i := range found {
		statements[i] = found[i].Statement
	}
	return statements
}
