package ballotbox

import (
	"crypto/sha256"
	"slices"

	"referendum/federation"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/wire"
)

// void ends a run, and gives back whatever it held. Nothing of it is published.
func (b *Box) void(run shuffle.RunID) {
	if h := b.Hold(run); h != nil {
		b.settle(h, h.Lanes, false)
	}
	b.runs[run] = &Run{Stage: Void}
}

// TrustVerdict spares the leader from judging evidence a second time, as [Box.Trust] does for a hold.
func (b *Box) TrustVerdict(outcome *record.Outcome) {
	b.trusted[outcome.Run] = &finding{verdict: outcome}
}

// VerdictOf returns the outcome of a jammed run.
func VerdictOf(v shuffle.Verdict, evidence []byte) *record.Outcome {
	return &record.Outcome{Run: v.Run, Kind: record.Verdict, Evidence: sha256.Sum256(evidence), Cheats: v.Cheats}
}

func (b *Box) checkVerdict(run shuffle.RunID, evidence []byte) *record.Outcome {
	v, err := shuffle.Blame(b.manifest, evidence)
	if err != nil || v.Office != b.office || v.Run != run {
		return nil
	}
	return VerdictOf(v, evidence)
}

// judgeVoid ends a run that is not held, with a verdict if there is evidence that stands.
func (b *Box) judgeVoid(run shuffle.RunID, f *finding) []byte {
	switch {
	case b.runs[run] != nil:
		return nil
	case f.verdict == nil:
		return head(kindVoid, run, 0)
	}
	return append(head(kindVerdict, run, 0), f.verdict.Encode()...)
}

func (b *Box) applyVerdict(index uint64, r *wire.Reader) {
	outcome, err := record.ParseOutcome(r.Rest())
	if err != nil {
		r.Fail("%v", err)
		return
	}
	b.addVerdict(index, outcome)
}

func (b *Box) addVerdict(index uint64, outcome record.Outcome) {
	b.runs[outcome.Run], b.verdicts = &Run{Stage: Void, index: index}, append(b.verdicts, outcome)
	for _, cheat := range outcome.Cheats {
		if voter, onRoll := b.roll.Index(cheat.Credential); onRoll {
			b.cheats[voter] = true
		}
	}
}

// judgeUnopened voids a held run if two independent relays have signed that its spare
// has no key for them. One of the two may be lying.
func (b *Box) judgeUnopened(entry []byte) []byte {
	_, run, r := split(entry)
	h, words := b.Hold(run), [2]shuffle.RelaySignature{shuffle.ReadRelaySignature(r), shuffle.ReadRelaySignature(r)}
	if h == nil || r.Done() != nil || !b.Independent(h.Spare.By.Relay, words[0].Relay, words[1].Relay) {
		return nil
	}
	for _, word := range words {
		if word.Check(b.manifest, b.office, protocol.PurposeUnopened, h.Spare.Name(), nil) != nil {
			return nil
		}
	}
	return head(kindUnopened, run, 0)
}

// Independent reports whether two relays may together speak against the one that made
// a spare. They must be of two offices, unless all the maker's fellows are of one.
func (b *Box) Independent(maker, first, second int) bool {
	relays := b.own().Relays
	if first == second || first == maker || second == maker || max(first, second) >= len(relays) {
		return false
	}
	return relays[first].Office != relays[second].Office || !slices.ContainsFunc(relays, func(other federation.ReplicaID) bool {
		return other != relays[maker] && other.Office != relays[first].Office
	})
}
