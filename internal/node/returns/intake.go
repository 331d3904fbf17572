package returns

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"referendum/api"
	"referendum/internal/node/boards"
	"referendum/record"
)

var errRegisterOpen = fmt.Errorf("%w: the office has not closed its polls yet", api.ErrNotReady)

// File reports whether the office's signed total covers a filing, and otherwise tries to get it there. Its sender
// asks every replica until a majority say so. Hence a lost proposal is made again.
func (r *Registry) File(f record.Filing) (done bool, _ error) {
	signers := f.Document().Signers
	return r.file(f, signers == r.self.Office || signers != r.m.OrderSigners(r.self.Office) || f.Document().NeedsStamp(r.m, r.self.Office))
}

func (r *Registry) file(f record.Filing, knowsSigners bool) (done bool, _ error) {
	office, referendum := f.Address()
	switch {
	case office != r.self.Office:
		return false, r.checkLogged(f, nil)
	case !r.ready():
		return false, api.ErrNotReady
	}
	s := r.shelf(referendum)
	if position, found := s.Find(f); found {
		return position < s.signed(), nil
	}
	if f.Outdated() {
		return false, fmt.Errorf("%w: it was made by an earlier release. Sign it again with this one", record.ErrCannotFile)
	}
	if err := r.checkTimely(f); err != nil {
		return false, err
	}
	if r.status.Leading && r.EndRegister != nil {
		r.EndRegister()
	}
	seal, unsealed := r.sealFor(f)
	if err := cmp.Or(r.checkLogged(f, seal), unsealed); err != nil {
		return false, err
	}
	if f.Return != nil && f.Return.BelowFloor(r.m) { // a log may hold one that only an earlier release took, but gets no more of them
		if err := s.CheckDecisive(f.Return, seal.Seal); err != nil {
			return false, err
		}
	}
	switch {
	case r.Embargoed != nil && r.Embargoed(referendum):
		return false, fmt.Errorf("%w: %s", api.ErrNotReady, EmbargoWords)
	case !r.mayPropose(f):
	case knowsSigners:
		if stamped, ready := r.Stamp(f.Document(), func() { _, _ = r.file(f, true) }); ready {
			r.propose(encodeFiling(record.Filing{Text: stamped.Encode()}, seal), f)
		}
	default:
		r.Poll(f.Document().Hash(), func() { _, _ = r.file(f, true) }) // the sender learns how it went when it asks again
	}
	return false, nil
}

// checkLogged makes the checks that are a function of an entry and the applied log, and so come out alike at every replica.
func (r *Registry) checkLogged(f record.Filing, seal *record.SignedSeal) error {
	office, referendum := f.Address()
	if office != r.self.Office {
		return fmt.Errorf("%w: it is addressed to %s", record.ErrCannotFile, r.m.Offices[office].ID)
	}
	if err := r.CheckSeated(f.Document()); err != nil {
		return boards.Refusal(err, record.ErrCannotFile)
	}
	s := r.shelf(referendum)
	if f.Return == nil || r.Register == nil {
		return s.Judge(f, seal, nil)
	}
	register, final := r.Register(referendum)
	if !final {
		return errRegisterOpen
	}
	return s.Judge(f, seal, &register)
}

// checkTimely publishes no count while the town's residents can still vote.
func (r *Registry) checkTimely(f record.Filing) error {
	if f.Return == nil {
		return nil
	}
	closes := r.Closes(f.Return.Town.Office, f.Return.Referendum)
	switch {
	case !r.Clock().Before(closes):
		return nil
	case !r.Host.Wall().Before(closes): // this replica's clock is fast, or it has not heard the others'
		return errRegisterOpen
	}
	return fmt.Errorf("%w: the polls are open until %s", record.ErrCannotFile, r.m.Local(closes).Format(time.RFC3339))
}

// sealFor returns nil for a filing that needs no seal.
func (r *Registry) sealFor(f record.Filing) (*record.SignedSeal, error) {
	if !f.NeedsSeal(r.m) {
		return nil, nil
	}
	_, referendum := f.Address()
	signed, err := r.Seal(referendum)
	if err != nil {
		return nil, fmt.Errorf("%w: the online total is not out yet. If it waits for an office that is lost, record that as failed", api.ErrNotReady)
	}
	return record.TrustSeal(r.m, signed)
}

func (r *Registry) mayPropose(filings ...record.Filing) bool {
	return r.status.Leading && !r.Proposer.UnderWay(subjectsOf(filings)...)
}

func (r *Registry) propose(entry []byte, filings ...record.Filing) {
	_ = r.Proposer.OnceFor(entry, subjectsOf(filings)...) // the sender asks again
}

func subjectsOf(filings []record.Filing) (subjects []string) {
	for _, f := range filings {
		hash := f.Document().Hash()
		subjects = append(subjects, string(hash[:]))
	}
	return subjects
}

// lacks returns those of some filings that the book has a use for.
func (s *shelf) lacks(filings []record.Filing) []record.Filing {
	return slices.DeleteFunc(slices.Clone(filings), func(f record.Filing) bool {
		_, found := s.Find(f)
		return found
	})
}

// signedOf drops the filings that their officials have not signed. So no office can make up a count.
// A signer may have been replaced since, and the office that took the filing has judged that.
func (r *Registry) signedOf(filings []record.Filing) []record.Filing {
	return slices.DeleteFunc(filings, func(f record.Filing) bool { return f.CheckSigned(r.m) != nil })
}

// EmbargoWords say why an office does not take a filing yet.
const EmbargoWords = "it publishes no count while another town may be taking ballots"
