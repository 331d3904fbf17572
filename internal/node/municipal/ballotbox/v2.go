package ballotbox

import (
	"slices"

	"referendum/federation"
	"referendum/internal/node/replica"
	"referendum/merkle"
	"referendum/record"
	"referendum/shuffle"
	"referendum/wire"
)

// This file reads the runs that release 0.6.0 stored, under a manifest of version 3. One
// entry held a run: it had the transcript and the locked envelopes, and spent the
// entitlements. A second gave the key, and so issued the run.

// A holdV2 is a run whose entitlements are spent and whose ballots are not read yet.
type holdV2 struct {
	spare       *shuffle.Spare
	lanes       federation.Lanes // the spare's, less any that have closed since
	transcript  merkle.Hash
	polynomials []shuffle.Polynomial // for each lane of the spare
	members     []federation.Request
}

func (b *Box) holdV2(run shuffle.RunID) *holdV2 {
	if i := slices.IndexFunc(b.holds, func(h *holdV2) bool { return h.spare.Run == run }); i >= 0 {
		return b.holds[i]
	}
	return nil
}

func (b *Box) judgeV2(e replica.Entry) []byte {
	switch kind, run, r := split(e.Data); {
	case b.manifest.Version != federation.MixVersion:
		return nil
	case kind == kindHoldV2:
		return b.judgeHoldV2(e.Term, run, r)
	case kind == kindIssueV2:
		return b.judgeIssueV2(run, r)
	}
	return b.judgeUnopenedV2(e.Data)
}

func (b *Box) judgeHoldV2(term uint64, run shuffle.RunID, r *wire.Reader) []byte {
	if b.runs[run] != nil || run.Term() != term {
		return nil
	}
	encoded, transcript := r.Bytes(maxField), r.Rest()
	spare, err := shuffle.ParseSpare(encoded)
	if err != nil || spare.Run != run {
		return head(kindVoid, run, 0)
	}
	result, err := shuffle.CheckTranscript(b.manifest, b.office, b.roll, transcript)
	if err != nil || spare.Check(b.manifest, b.office, &result) != nil || !b.maySpend(&result) {
		return head(kindVoid, run, 0)
	}
	hash := record.HashTranscript(transcript)
	effect := append(wire.AppendBytes(head(kindHoldV2, run, 0), encoded), hash[:]...)
	for _, p := range result.Polynomials {
		effect = p.Append(effect)
	}
	return wire.AppendList(effect, result.Requests, appendRequest)
}

func (b *Box) applyHoldV2(index uint64, r *wire.Reader) {
	spare, err := shuffle.ParseSpare(r.Bytes(maxField))
	if err != nil {
		r.Fail("%v", err)
		return
	}
	h := &holdV2{spare: spare, lanes: spare.Lanes}
	r.Fill(h.transcript[:])
	for range spare.Lanes.Len() {
		h.polynomials = append(h.polynomials, shuffle.ReadPolynomial(r))
	}
	h.members = wire.ReadList(r, federation.MaxBatch, federation.ReadRequest)
	for i := range h.members {
		b.spent[b.voterOf(&h.members[i])] |= h.members[i].Lanes & h.lanes
	}
	b.runs[spare.Run], b.holds = &Run{Stage: held, index: index}, append(b.holds, h)
}

// releaseV2 ends the hold of some lanes, whose entitlements come back.
func (b *Box) releaseV2(h *holdV2, lanes federation.Lanes) {
	for i := range h.members {
		b.spent[b.voterOf(&h.members[i])] &^= h.members[i].Lanes & lanes
	}
	if h.lanes &^= lanes; h.lanes == 0 {
		b.forgetV2(h)
		b.void(h.spare.Run)
	}
}

func (b *Box) forgetV2(h *holdV2) {
	b.holds = slices.DeleteFunc(b.holds, func(other *holdV2) bool { return other == h })
}

// closeV2 gives up a lane of every run that is still held, and returns their members.
func (b *Box) closeV2(lane int) (members []federation.Request) {
	for _, h := range slices.Clone(b.holds) {
		if h.lanes.Has(lane) {
			members = append(members, h.members...)
			b.releaseV2(h, federation.Lane(lane))
		}
	}
	return members
}

func (b *Box) judgeIssueV2(run shuffle.RunID, r *wire.Reader) []byte {
	h, key := b.holdV2(run), readCipher(r)
	wire.ReadList(r, federation.MaxLanes*federation.MaxBatch, readCipher) // which only saved time
	if h == nil || r.Done() != nil || !h.spare.Fits(key) {
		return nil
	}
	lanes, err := h.spare.Open(key)
	if err != nil {
		return head(kindUnopenedV2, run, 0)
	}
	// The effect had a bundle for the receipts, which is now made from the ballots.
	effect := wire.AppendU32(wire.AppendU32(append(head(kindIssueV2, run, 0), run[:]...), int(h.lanes)), 0)
	for _, ballot := range b.openPlain(h, lanes) {
		if h.lanes&b.own().LanesOf(ballot.Referendum) != 0 {
			effect = ballot.Append(effect)
		}
	}
	return effect
}

func (b *Box) applyIssueV2(run shuffle.RunID, r *wire.Reader) {
	h := b.holdV2(run)
	r.Take(len(run) + 4)
	r.Take(r.U32() * len(merkle.Hash{}))
	for i, lane := range slices.Collect(h.spare.Lanes.All()) {
		if h.lanes.Has(lane) {
			b.lanes[lane].Issue(record.Batch{Run: run, Transcript: h.transcript, Polynomial: h.polynomials[i]})
		}
	}
	b.forgetV2(h)
	b.noteIssued(b.runs[run].index, record.Bundle{Run: run, Lanes: h.lanes})
	for i := range h.members {
		for lane := range (h.members[i].Lanes & h.lanes).All() {
			b.spendInLastRun(b.voterOf(&h.members[i]), lane)
		}
	}
	b.addPlain(r)
}

// openPlain returns the valid ballots in a spare's envelopes, at most one for each token.
func (b *Box) openPlain(h *holdV2, lanes [][]shuffle.Envelope) (ballots []record.Ballot) {
	for i, referendum := range b.own().ReferendaOf(h.spare.Lanes) {
		for _, envelope := range lanes[i] {
			ballot, ok := record.OpenPlainEnvelope(h.spare.Run, referendum, envelope, b.gateway.CipherOf(envelope))
			if ok && h.polynomials[i].IsRoot(ballot.Tag(b.manifest, b.office)) {
				ballots = append(ballots, ballot)
			}
		}
	}
	seen := make(map[shuffle.Tag]bool, len(ballots))
	return slices.DeleteFunc(b.wellSigned(ballots), func(ballot record.Ballot) bool {
		tag := ballot.Tag(b.manifest, b.office)
		repeated := seen[tag]
		seen[tag] = true
		return repeated
	})
}

// judgeUnopenedV2 voids a held run if two independent relays have signed that its spare
// has no key for them. One of the two may be lying.
func (b *Box) judgeUnopenedV2(entry []byte) []byte {
	_, run, r := split(entry)
	h, words := b.holdV2(run), [2]shuffle.RelaySignature{shuffle.ReadRelaySignature(r), shuffle.ReadRelaySignature(r)}
	if h == nil || r.Done() != nil || !b.independent(h.spare.By.Relay, words[0].Relay, words[1].Relay) {
		return nil
	}
	for _, word := range words {
		if word.Check(b.manifest, b.office, "unopened", h.spare.Name(), nil) != nil {
			return nil
		}
	}
	return head(kindUnopenedV2, run, 0)
}

// independent reports whether two relays may together speak against the one that made
// a spare. They must be of two offices, unless all the maker's fellows are of one.
func (b *Box) independent(maker, first, second int) bool {
	relays := b.own().Relays
	if first == second || first == maker || second == maker || max(first, second) >= len(relays) {
		return false
	}
	return relays[first].Office != relays[second].Office || !slices.ContainsFunc(relays, func(other federation.ReplicaID) bool {
		return other != relays[maker] && other.Office != relays[first].Office
	})
}
