package main

import (
	"slices"
	"strings"
)

// maxAbsent is how many members' tokens a bundle may lack and still be a crowd; see docs/protocol.md.
const maxAbsent = 7

// noCrowd says whether an event names that refusal, as its code or in an error.
func (e event) noCrowd() bool {
	return strings.Contains(strings.ReplaceAll(e.Detail, "_", " "), "no crowd")
}

// checkCrowd checks that a voter's deposits are counted only among a crowd, and
// were never refused for want of one. No voter of a rehearsal leaves a blank,
// so the sealed log has a ballot for every token of a bundle.
func (t *town) checkCrowd(v *visit) {
	if len(v.deposits) == 0 {
		return
	}
	t.hold(ruleCrowd, !slices.ContainsFunc(v.Events, event.noCrowd), v, "they were refused as no crowd, though no server lies")
	for b := range v.deposits {
		log := t.logs[b.referendum()]
		if log == nil || !log.has(b) || log.batches[b.run()] == nil {
			continue
		}
		batch := log.batches[b.run()]
		counted, members := len(batch.ballots), batch.polynomial.degree()
		t.hold(ruleCrowd, counted >= min(t.m.floor/2, members-maxAbsent), v,
			"their deposit is counted among only %d ballots of run %x, which has %d members", counted, b.run(), members)
	}
}
