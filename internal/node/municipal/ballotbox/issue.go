package ballotbox

import (
	"slices"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// opened is what a held run's spare holds, given its key.
type opened struct {
	lie   bool             // not the members' envelopes
	lanes []record.Checked // for each of the spare's
	plain []record.Ballot  // in their place, under a manifest of version 3
}

// IssueEntry returns the entry that issues a held run, given the key that fits its
// spare. It is costly, and may run outside any turn.
func (b *Box) IssueEntry(h *Hold, key sig.Cipher) []byte {
	var ciphers []sig.Cipher
	lanes, _ := h.Spare.Open(b.manifest, b.office, key) // if the spare is false, the key alone shows that
	for _, envelope := range slices.Concat(lanes...) {
		ciphers = append(ciphers, b.gateway.CipherOf(envelope))
	}
	return issueEntry(h.Spare.Run, key, ciphers)
}

// checkIssue derives a run's ballots from its spare. It returns nil if the key is
// not the spare's. A leader cannot leave a ballot out: where the cipher that it
// gives does not open an envelope, this replica works out the right one.
func (b *Box) checkIssue(h *Hold, keys *record.KeySet, r *wire.Reader) *opened {
	key, ciphers := readCipher(r), wire.ReadList(r, federation.MaxLanes*federation.MaxBatch, readCipher)
	if r.Done() != nil || !h.Spare.Fits(key) {
		return nil
	}
	lanes, err := h.Spare.Open(b.manifest, b.office, key)
	if err != nil {
		return &opened{lie: true}
	}
	if !record.Encrypted(b.manifest) {
		return &opened{plain: b.openPlain(h, lanes)}
	}
	o := new(opened)
	for i, referendum := range b.own().ReferendaOf(h.Spare.Lanes) {
		var ballots []elgamal.Ballot
		for _, envelope := range lanes[i] {
			var given sig.Cipher
			if len(ciphers) > 0 {
				given, ciphers = ciphers[0], ciphers[1:]
			}
			ballot, ok := record.OpenEnvelope(b.manifest, b.office, referendum, envelope, given)
			if !ok {
				ballot, ok = record.OpenEnvelope(b.manifest, b.office, referendum, envelope, b.gateway.CipherOf(envelope))
			}
			if ok && h.polynomials[i].IsRoot(shuffle.TagIn(b.manifest, b.office, referendum, ballot.Token())) {
				ballots = append(ballots, ballot)
			}
		}
		o.lanes = append(o.lanes, record.CheckBallots(keys.Key(referendum), ballots))
	}
	return o
}

func (b *Box) judgeIssue(run shuffle.RunID, f *finding) []byte {
	h := b.Hold(run)
	switch {
	case h == nil || f.opened == nil:
		return nil
	case f.opened.lie:
		return head(kindUnopened, run, 0)
	}
	var saved []byte
	ballots := slices.DeleteFunc(f.opened.plain, func(c record.Ballot) bool { return h.Lanes&b.own().LanesOf(c.Referendum) == 0 })
	for i := range ballots {
		saved = ballots[i].Append(saved)
	}
	for i, lane := range slices.Collect(h.Spare.Lanes.All())[:len(f.opened.lanes)] {
		if h.Lanes.Has(lane) {
			intake := b.lanes[lane].Admit(f.opened.lanes[i])
			saved, ballots = intake.Append(saved), append(ballots, intake.Ballots(run, b.own().Referenda[lane])...)
		}
	}
	bundle := record.NewBundle(run, h.Lanes, ballots...)
	return append(bundle.Append(head(kindIssue, run, len(saved)+32*len(ballots)+512)), saved...)
}

// applyIssue spends a run's entitlements, issues its tokens and saves its ballots, in one step.
func (b *Box) applyIssue(id shuffle.RunID, r *wire.Reader) {
	h, run := b.Hold(id), b.runs[id]
	run.Stage, run.Bundle = Issued, record.ReadBundle(r)
	for i, lane := range slices.Collect(h.Spare.Lanes.All()) {
		switch batch := (record.Batch{Run: id, Transcript: h.transcript, Polynomial: h.polynomials[i]}); {
		case !h.Lanes.Has(lane):
		case record.Encrypted(b.manifest):
			b.lanes[lane].Save(batch, record.ReadIntake(r))
		default:
			b.lanes[lane].Issue(batch)
		}
	}
	b.settle(h, h.Lanes, true)
	b.issued++
	b.addPlain(r)
}
