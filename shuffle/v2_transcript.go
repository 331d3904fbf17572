package shuffle

import (
	"fmt"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// checkTranscriptV2 checks a transcript that holds every member's vector.
//
// The seeds that members shared with the missing stand in it unsigned. They need no
// proof: a wrong one adds a pseudorandom vector to the sum, which then passes solve
// with a chance of 2⁻¹²⁷ at most.
func checkTranscriptV2(batch *sig.Batch, m *federation.Manifest, office int, roll *federation.Roll, r *wire.Reader) (Result, error) {
	t := &tableV2{headerV2: readHeaderV2(r), office: office}
	t.readParts(r, func(position int, p *partV2) {
		if t.members.Has(position) {
			p.data, p.rebuilt = r.Take(t.shape(t.run).vectorSize()), readBlocks(r, len(t.missing().near(position)))
		}
	})
	if err := r.Done(); err != nil {
		return Result{}, fmt.Errorf("reading a transcript: %w", err)
	}
	if err := t.check(m, office); err != nil {
		return Result{}, err
	}
	if err := t.members.CheckCrowd(m.Mixing.Floor); err != nil {
		return Result{}, err
	}
	t.run = runID(m, office, t.Term, t.append(nil))
	s, err := t.solve(t.add(), m.Mixing.Floor)
	if err != nil {
		return Result{}, err
	}
	if !t.holdsData() {
		return Result{}, invalid("a vector is not the one that its member committed to")
	}
	result := Result{
		Run: t.run, Members: t.members, Polynomials: s.polynomials, Requests: t.requests(),
		relay: t.by.Relay, checksumsV2: hashChecksums(t.run, s.checksums),
	}
	if err := result.enrol(m, office, roll, s.lanes); err != nil {
		return Result{}, err
	}
	addRequests(batch, m, office, result.Requests)
	return result, nil
}
