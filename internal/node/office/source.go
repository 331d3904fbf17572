package office

import (
	"cmp"
	"errors"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/node/annex"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// A Node is the Source of package public. Seals and checkpoints come from the
// embedded publisher.

// Status describes the replica, ready or not. It also calls all whom the replica needs, so that the next one shows who answers.
func (n *Node) Status() api.Status {
	n.replica.Check()
	n.presence.askAll()
	return n.QuietStatus()
}

// QuietStatus is Status without the calls, which come to some fifty messages. What it says of other servers may be old.
func (n *Node) QuietStatus() api.Status {
	r := n.replica.Status()
	status := api.Status{Ready: r.Ready && r.Waiting == "", Waiting: r.Waiting, Leader: r.Leader, Term: r.Term, Applied: r.Applied, Clock: n.host.Wall()}
	status.Time = n.timeOrOwn()
	status.Alarm, status.Occasion = cmp.Or(n.cosign.Alarm(), r.Alarm, n.replica.TimeInDispute()), n.replica.Occasion()
	status.LeftOut, status.Unstarted = n.replica.LeftOut(), n.replica.Unstarted()
	n.presence.report(&status)
	status.OfficialsReplaced = n.boards.Counts()
	if m := n.municipal; m != nil {
		status.Runs.Issued, status.Runs.Void = m.box.Runs()
		status.Keys = n.keyring.Status()
		if why := m.mixer.Stopped(); why != "" {
			status.Ready, status.Waiting, status.Alarm = false, why, why
		}
		if m.line != nil {
			status.Queue, status.Runs.InFlight = m.line.Status()
		}
	}
	for lane, referendum := range n.office().Referenda {
		status.Referenda = append(status.Referenda, n.referendumStatus(lane, referendum))
	}
	return status
}

func (n *Node) referendumStatus(lane, referendum int) api.ReferendumStatus {
	r, now := &n.manifest.Referenda[referendum], n.timeOrOwn()
	status, closed := api.ReferendumStatus{ID: r.ID, Test: r.IsTest()}, !now.Before(n.closes(referendum))
	if n.municipal != nil {
		status.TokensIssued, closed = n.municipal.box.Tokens(lane), n.municipal.box.Closed().Has(lane)
		status.Closes, status.Withdrawn = n.municipal.box.Closes(lane), !closed && n.municipal.box.FinalOrders() != nil
		status.Holders, status.OtherClosing = n.keyring.WaitsFor(referendum)
		status.Embargoed = n.keyring.IsEmbargoed(referendum) || closed && !n.isOver(referendum)
		status.AllClear = n.embargo.AllClear(referendum)
		status.Desk = n.deskStatus(lane)
		if line := n.municipal.line; line != nil {
			status.Shutting = line.Shutting(lane)
		}
		if notices, err := n.KeptOut(referendum); err == nil {
			end := n.municipal.box.End(lane)
			status.KeptOut = &api.KeptOutStatus{Notices: len(notices), Until: n.notices.Until(lane).UTC(), Ended: n.notices.Ended(lane), Marked: end.Uncounted || end.CutShort}
		}
		if pool := n.municipal.box.Pool(lane); n.manifest.HasPools() {
			status.Pool = &api.PoolStatus{Held: pool.Held, Unmixed: pool.Saved - pool.Mixed, Mixed: pool.Mixed, WaitsFor: n.municipal.mixer.WaitsFor(lane)}
			if closed && status.Pool.WaitsFor != nil {
				status.Holders = status.Pool.WaitsFor
			}
		}
	} else {
		status.WaitsFor, status.WithdrawnAt = n.parent.WaitsFor(referendum), n.withdrawn.Beneath(referendum)
		status.Closes, status.Extended = n.extensions.Beneath(referendum)
		if closed && n.embargo.Holds(referendum) {
			if !now.Before(n.lastPoll(referendum)) {
				status.MayBeOpen = n.embargo.Open(referendum)
			}
			status.Embargoed = len(status.MayBeOpen) == 0
		}
	}
	if last := n.lastPoll(referendum); last.After(n.closes(referendum)) {
		status.PaperCloses = last
	}
	n.reportPaper(&status, referendum)
	switch _, err := n.Seal(referendum); {
	case err == nil:
		status.Phase, status.Embargoed, status.AllClear = api.Sealed, false, nil
	case closed:
		status.Phase = api.Closed
	case now.Before(r.Opens) && (n.municipal == nil || !n.municipal.box.Clock().Opened.Has(lane)):
		status.Phase = api.Pending
	default:
		status.Phase = api.Open
	}
	return status
}

// Log implements public.Source.
func (n *Node) Log(referendum int) (*record.SealedLog, error) {
	if n.municipal == nil || !n.office().Holds(referendum) {
		return nil, api.ErrNotFound
	}
	// A log is given out only once a majority has signed its root.
	if _, err := n.Seal(referendum); err != nil {
		if _, unsigned := n.Closing(referendum); unsigned != nil {
			return nil, err
		}
	}
	return n.municipal.logs[referendum], nil
}

// ballotBox returns the state of a municipal replica that has caught up.
func (n *Node) ballotBox() (*ballotbox.Box, error) {
	switch {
	case n.municipal == nil:
		return nil, api.ErrNotFound
	case !n.municipal.ready || !n.replica.HasApplied(): // an empty log may be an old one
		return nil, api.ErrNotReady
	}
	return n.municipal.box, nil
}

// Transcript implements public.Source.
func (n *Node) Transcript(run shuffle.RunID) (func() ([]byte, error), error) {
	return n.proof(run, ballotbox.Issued)
}

// Blame implements public.Source.
func (n *Node) Blame(run shuffle.RunID) (func() ([]byte, error), error) {
	return n.proof(run, ballotbox.Void)
}

// proof finds a run's transcript or evidence, which stays on disk until it is read.
func (n *Node) proof(run shuffle.RunID, stage ballotbox.Stage) (func() ([]byte, error), error) {
	box, err := n.ballotBox()
	if err != nil {
		return nil, err
	}
	index, found := box.Entry(run, stage)
	if !found {
		return nil, api.ErrNotFound
	}
	read := n.replica.Entry(index)
	return func() ([]byte, error) {
		entry, err := read()
		if err != nil {
			return nil, err
		}
		return ballotbox.Proof(entry)
	}, nil
}

// Voted implements public.Source.
func (n *Node) Voted(credential sig.PublicKey) ([]int, error) {
	ballots, err := n.Ballots(credential)
	return n.office().ReferendaOf(ballots.Voted), err
}

// Ballots answers a voter's enquiry.
func (n *Node) Ballots(credential sig.PublicKey) (annex.Ballots, error) {
	box, err := n.ballotBox()
	if err != nil {
		return annex.Ballots{}, err
	}
	voter, onRoll := n.municipal.roll.Index(credential)
	if !onRoll || !box.HandedOut(voter) {
		return annex.Ballots{}, api.ErrNotFound
	}
	return annex.Ballots{Voted: box.Spent(voter), Held: box.Held(voter)}, nil
}

// Verdicts implements public.Source.
func (n *Node) Verdicts() ([]record.Outcome, error) {
	box, err := n.ballotBox()
	if err != nil {
		return nil, err
	}
	return box.Verdicts(), nil
}

// Fillings implements public.Source.
func (n *Node) Fillings(referendum int) ([]record.Filling, error) {
	if n.parent == nil {
		return nil, api.ErrNotFound
	}
	return n.parent.Fillings(referendum)
}

// Conflicts implements public.Source.
func (n *Node) Conflicts(referendum int) ([]federation.Statement, error) {
	if n.parent == nil {
		return nil, api.ErrNotFound
	}
	return n.parent.Conflicts(referendum)
}

// Declare implements public.Source.
func (n *Node) Declare(declaration []byte) error {
	if n.parent == nil {
		return errors.New("a municipal office has no children to record as failed")
	}
	return n.parent.Declare(declaration)
}
