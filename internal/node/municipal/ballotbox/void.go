package ballotbox

import (
	"crypto/sha256"

	"referendum/federation"
	"referendum/record"
	"referendum/shuffle"
	"referendum/wire"
)

// void ends a run. Nothing of it is published.
func (b *Box) void(run shuffle.RunID) { b.runs[run] = &Run{Stage: Void} }

// A Verdict is what the evidence of a jammed run comes to.
type Verdict struct {
	outcome record.Outcome
	shown   []shuffle.Tag
}

// VerdictOf returns the verdict that shuffle.Blame found in some evidence. It may run outside any turn.
func VerdictOf(v shuffle.Verdict, evidence []byte) *Verdict {
	return &Verdict{record.Outcome{Run: v.Run, Kind: record.Verdict, Evidence: sha256.Sum256(evidence), Cheats: v.Cheats}, v.Shown}
}

// TrustVerdict spares the leader from judging evidence a second time, as [Box.Trust] does for a transcript.
func (b *Box) TrustVerdict(v *Verdict) { b.trusted[v.outcome.Run] = &finding{verdict: v} }

func (b *Box) checkVerdict(run shuffle.RunID, evidence []byte) *Verdict {
	v, err := shuffle.Blame(b.manifest, evidence)
	if err != nil || v.Office != b.office || v.Run != run {
		return nil
	}
	return VerdictOf(v, evidence)
}

// judgeVoid ends a run, with a verdict if there is evidence that stands.
func (b *Box) judgeVoid(run shuffle.RunID, f *finding) []byte {
	switch {
	case b.runs[run] != nil:
		return nil
	case f.verdict == nil:
		return head(kindVoid, run, 0)
	}
	effect := head(kindVerdict, run, 0)
	if b.manifest.TakesVoters() {
		effect = wire.AppendList(effect, f.verdict.shown, func(b []byte, tag shuffle.Tag) []byte { return append(b, tag[:]...) })
	}
	return append(effect, f.verdict.outcome.Encode()...)
}

func (b *Box) applyVerdict(index uint64, r *wire.Reader) {
	if b.manifest.TakesVoters() {
		for range r.Count(federation.MaxLanes * federation.MaxBatch) {
			var tag shuffle.Tag
			r.Fill(tag[:])
			b.shown[tag] = true
		}
	}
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
