package coordinator

import (
	"referendum/internal/node/municipal/ballotbox"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// A blame is the search for whoever jammed a run.
//
// Nearly every batch has a dropout, so waiting for all its openings would mean
// waiting out the deadline. Four in five are almost always enough, since the
// keys of the rest can be rebuilt. So the leader tries with those first.
type blame struct {
	tried   bool // with only some of the openings
	judging bool
	final   bool                   // no more openings are waited for
	silent  map[sig.PublicKey]bool // members who were waited for in vain
}

func (r *run) beginBlame() {
	r.stage, r.blame = openings, &blame{}
	r.expectBack()
	r.c.useRelay(r.relay) // to which the members stay connected
	r.setTimer(r.c.Host.Now()+openingTime+r.allAnswer(), func() {
		r.blame.final = true
		r.opened()
	})
}

// opened judges the run if its openings so far are worth it.
func (r *run) opened() {
	b, unopened := r.blame, r.shuffle.Unopened()
	b.final = b.final || unopened == 0
	if b.judging || !b.final && (b.tried || unopened > len(r.members)/5) {
		return
	}
	b.tried, b.judging = true, true
	final, claim := b.final, ballotbox.Claim{Run: r.id, Kind: record.Verdict, Proof: r.shuffle.Evidence()}
	var verdict shuffle.Verdict
	var err error
	r.c.Host.Work(func() { verdict, err = shuffle.Blame(r.c.manifest, claim.Proof) }, r.c.whileLeading(func() {
		if b.judging = false; final || len(verdict.Cheats) > 0 {
			r.rule(claim, verdict, err)
		} else {
			r.opened()
		}
	}))
}

// rule proposes the verdict. Should the evidence not hold, the log voids the run.
func (r *run) rule(claim ballotbox.Claim, verdict shuffle.Verdict, err error) {
	if err == nil {
		r.c.Box.TrustVerdict(claim, verdict)
	}
	if len(verdict.Cheats) == 0 {
		// The jammer may be among the silent, who therefore earn a delay.
		r.blame.silent = map[sig.PublicKey]bool{}
		for _, credential := range verdict.Silent {
			r.blame.silent[credential] = true
		}
	}
	r.c.Host.Log().Info("a run was jammed", "run", r.id, "cheats", len(verdict.Cheats), "error", err)
	r.propose(claim)
}
