package voter

import (
	"context"
	"errors"
	"slices"

	"referendum/api"
	"referendum/internal/base/plainjson"
)

// This file finds out before the seal that officials have overruled a receipt. They can withdraw the whole
// vote, or cancel a code whose ballot is only held. No seal says so yet, so it takes the word of a majority.

// ErrVoteWithdrawn means that officials have withdrawn the vote at the voter's office, so that no ballot there counts.
var ErrVoteWithdrawn = errors.New("officials have withdrawn the vote")

// Overrule changes those of some results that are of a withdrawn vote. A wallet cannot know of the withdrawal,
// and the office refuses a new ballot as it does that of a cancelled code. Any receipt is kept.
func (e *Enquiry) Overrule(results []Result) {
	for i, r := range results {
		if slices.Contains(e.Withdrawn, r.Referendum) {
			results[i] = Result{Referendum: r.Referendum, Choice: r.Choice, State: NotSaved, Receipt: r.Receipt, Err: ErrVoteWithdrawn}
		}
	}
}

// A participation is the part of an [api.Voted] that a page needs.
type participation struct {
	Referenda []string `json:"referenda"`
	Held      []string `json:"held"`
	Paper     []string `json:"paper"`
	Cancelled []string `json:"cancelled"`
	NotServed []string `json:"not_served"`
}

// askOverruled asks an office without a seal whether a ballot will count at all. Only for a held one does
// it name the credential, and the office knows already that this has lodged.
func (c *count) askOverruled(ctx context.Context, offices onWeb, id batchID) {
	if c.sealed() || !errors.Is(c.missing, api.ErrNotSealed) {
		return
	}
	question := offices.manifest.Referenda[id.referendum].ID
	has := func(ids []string) bool { return slices.Contains(ids, question) }
	ballotIs := func(so func(participation) bool) bool {
		return offices.majoritySays(ctx, id.office, func(r api.Reader) bool {
			var voted participation
			return readJSON(r, api.VotedName(id.lodged.Credential), &voted) && !has(voted.Referenda) && so(voted)
		})
	}
	switch {
	case offices.majoritySays(ctx, id.office, func(r api.Reader) bool { return saysWithdrawn(r, question) }):
		c.overruled = VoteWithdrawn
	case id.lodged == nil || !id.lodged.Held():
	case ballotIs(func(v participation) bool { return has(v.Cancelled) || has(v.Paper) }):
		c.overruled = Withdrawn
	case ballotIs(func(v participation) bool { return has(v.Held) && has(v.NotServed) }): // open paper polls keep the seal back
		c.overruled = BelowFloor
	}
}

func saysWithdrawn(r api.Reader, question string) bool {
	type said struct { // the part of an api.ReferendumStatus that a page needs
		ID          string `json:"id"`
		BeforeClose bool   `json:"withdrawn"`
		AfterClose  bool   `json:"paper_withdrawn"`
	}
	var status struct {
		Referenda []said `json:"referenda"`
	}
	return readJSON(r, api.StatusName, &status) &&
		slices.ContainsFunc(status.Referenda, func(s said) bool { return s.ID == question && (s.BeforeClose || s.AfterClose) })
}

func readJSON(r api.Reader, name string, into any) bool {
	body, err := r.Get(name, MaxAnswer)
	return err == nil && plainjson.Unmarshal(body, into) == nil
}

// majoritySays asks an office's replicas one by one, until a majority has said yes or no longer can.
// Package majority would ask them side by side, and a program's own [Web] need not be safe for that.
func (w onWeb) majoritySays(ctx context.Context, office int, says func(api.Reader) bool) bool {
	replicas, needed := replicasOf(w.manifest, office), w.manifest.Offices[office].Majority()
	for ; needed > 0 && needed <= len(replicas); replicas = replicas[1:] {
		if says(w.reader(ctx, replicas[0])) {
			needed--
		}
	}
	return needed == 0
}
