package ballotbox

import (
	"crypto/sha256"

	"referendum/record"
	"referendum/shuffle"
	"referendum/wire"
)

// void ends a run. Nothing of it is published.
func (b *Box) void(run shuffle.RunID) { b.runs[run] = &Run{Stage: Void} }

// VerdictOf returns what shuffle.Blame found in some evidence, as it is published. It may run outside any turn.
//
// It bars no tag. A leader has a run's tags before its followers do, and evidence can show any.
func VerdictOf(v shuffle.Verdict, evidence []byte) *record.Outcome {
	return &record.Outcome{Run: v.Run, Kind: record.Verdict, Evidence: sha256.Sum256(evidence), Cheats: v.Cheats}
}

// TrustVerdict spares the leader from judging evidence a second time, as [Box.Trust] does for a transcript.
func (b *Box) TrustVerdict(v *record.Outcome) { b.trusted[v.Run] = &finding{verdict: v} }

func (b *Box) checkVerdict(run shuffle.RunID, evidence []byte) *record.Outcome {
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
