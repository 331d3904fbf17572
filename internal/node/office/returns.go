package office

import (
	"slices"
	"time"

	"referendum/api"
	"referendum/internal/node/returns"
	"referendum/record"
	"referendum/sig"
)

func (n *Node) newRegistry(memo *sig.Memo) *returns.Registry {
	c := returns.Config{Host: n.cosign.Host, Cosign: n.cosign, Memo: memo, Clock: n.clock, Closes: n.closesAt, Seal: n.Seal, CheckSeated: n.checkSeated}
	c.Line, c.Proposer, c.Poll, c.Embargoed = n.uplink, n.proposer, n.boards.Poll, n.isEmbargoed
	c.Stamp, c.CheckStamp = n.boards.Stamp, n.boards.CheckStamp
	if n.office().Municipal() {
		c.Register, c.EndRegister = n.register, n.endRegister
	}
	return returns.New(c)
}

// isEmbargoed need not ask anybody once this office has published a count. A seal without ballots waits for no embargo.
func (n *Node) isEmbargoed(referendum int) bool {
	if !n.embargo.Holds(referendum) {
		return false
	}
	signed, err := n.Seal(referendum)
	if err != nil {
		return true
	}
	seal, err := record.TrustSeal(n.manifest, signed)
	return err != nil || seal.Saved() == 0
}

// closesAt returns the latest closing time, online or paper, that a municipal office at or beneath this one may have.
func (n *Node) closesAt(office, referendum int) time.Time {
	if n.municipal != nil {
		return n.lastPoll(referendum)
	}
	for n.manifest.Offices[office].Parent != n.id.Office {
		office = n.manifest.Offices[office].Parent
	}
	return n.extensions.Closes(office, referendum)
}

func (n *Node) register(referendum int) (_ record.Register, final bool) {
	box, lane := n.municipal.box, slices.Index(n.office().Referenda, referendum)
	paper, final := box.RegisteredForPaper(lane)
	return record.Register{Paper: paper, ByTown: box.PaperByTown(lane), Tokens: box.Tokens(lane), Withdrawn: box.WithdrawnIn().Has(lane)}, final
}

func (n *Node) endRegister() {
	if entry := n.municipal.box.LapseEntry(n.clock()); entry != nil {
		_ = n.proposer.Once(entry) // the officials ask again
	}
}

// File implements public.Source.
func (n *Node) File(f record.Filing) (done bool, _ error) {
	done, err := n.returns.File(f)
	return n.passOnUnless(done, err, errandFiling, func() []byte { return f.Text })
}

// PaperTotal implements public.Source.
func (n *Node) PaperTotal(referendum int) (*record.PaperTotal, []record.Filing, error) {
	if n.replica.Wanted(); n.replica.Retired() { // it has its seals, but its disk may be a backup that lacks what came after them
		return nil, nil, api.ErrNotReady
	}
	return n.PaperSoFar(referendum)
}

// PaperSoFar implements public.Source.
func (n *Node) PaperSoFar(referendum int) (*record.PaperTotal, []record.Filing, error) {
	if !n.replica.HasApplied() { // an empty log may be an old one
		return nil, nil, api.ErrNotReady
	}
	return n.returns.Total(referendum)
}

func (n *Node) reportPaper(status *api.ReferendumStatus, referendum int) {
	if status.Returns = n.returns.Status(referendum); n.hasClosed(referendum) && record.TakesReturns(n.manifest) {
		register, _ := n.register(referendum)
		status.OnPaper, status.PaperWithdrawn = &register.Paper, register.Withdrawn
		// While cards are being scanned, each change of these would show the town of a credential.
		if !n.timeOrOwn().Before(n.lastPoll(referendum)) {
			status.OnPaperByTown = register.ByTown
		}
	}
}
