package unlinkability

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/replica"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/voter"
	"referendum/wire"
)

// These tests show what is not hidden, so that docs/privacy.md stays true.

// The sealed log groups ballots by run, and the transcript names the run's members.
func TestLimitAUnanimousBatchShowsItsMembersChoice(t *testing.T) {
	const yes, no = 0, 1
	for pace, gap := range map[string]time.Duration{"quiet": 2 * time.Second, "busy": 10 * time.Millisecond} {
		t.Run(pace, func(t *testing.T) {
			t.Parallel()
			// Nothing in a batch depends on the choices, so one vote serves for every share.
			day := time.Duration(*voters) * gap
			v := hold(setting{voters: *voters, closes: day + time.Minute, calm: true, steady: true, plan: func(v *vote, _ int, p *simulation.Plan) {
				p.Arrives, p.Choices = v.Between(0, day), voter.Choices{rail: no}
				if v.Chance(0.95) {
					p.Choices[rail] = yes
				}
			}})
			batches := v.officeView().batches
			expected := func(share float64) (n float64) {
				for _, b := range batches {
					n += math.Pow(share, float64(len(b.ballots))) + math.Pow(1-share, float64(len(b.ballots)))
				}
				return n
			}
			var unanimous, exposed int
			for _, b := range batches {
				if !slices.ContainsFunc(b.ballots, func(x ballot) bool { return x.Choice != b.ballots[0].Choice }) {
					unanimous, exposed = unanimous+1, exposed+len(b.members)
				}
			}
			t.Logf("at 95%%, %d of %d batches are unanimous, with %d of %d voters", unanimous, len(batches), exposed, v.Seal(office, rail).Saved())
			for _, share := range []float64{0.65, 0.8, 0.9, 0.95} {
				t.Logf("at %.0f%%, batches of these sizes give %.2g%%", 100*share, 100*expected(share)/float64(len(batches)))
			}
			if want := expected(0.95); math.Abs(float64(unanimous)-want) > 3*math.Sqrt(want)+1 {
				t.Errorf("their sizes give %.1f", want)
			}
		})
	}
}

// The log holds each spare, its key and the key of each envelope, so reading it takes no secret.
func TestLimitOneDiskGivesTheRunningCount(t *testing.T) {
	v := newVote(setting{voters: controlVoters, calm: true, steady: true})
	v.Run(30 * time.Second)
	var want, got [2]int
	for _, who := range v.Voters {
		want[who.Choices[rail]] += int(truth(who.Done))
	}
	disk := v.Offices[office][2].Disk.Bytes(replica.LogFile)
	for _, r := range v.readOffice().runs {
		_, hold, _ := bytes.Cut(disk, ballotbox.HoldEntry(r.spare, nil)[:2+len(r.id)])
		_, issue, _ := bytes.Cut(disk, ballotbox.IssueHead(r.id))
		spare := must.Get(shuffle.ParseSpare(wire.NewReader(hold).Bytes(len(hold))))
		ciphers := wire.NewReader(issue[len(sig.Cipher{}):])
		ciphers.Count(len(issue))
		for _, envelope := range must.Get(spare.Open(sig.Cipher(issue)))[rail] {
			cast, ok := record.OpenEnvelope(r.id, rail, &envelope, sig.Cipher(ciphers.Take(len(sig.Cipher{}))))
			got[cast.Choice] += int(truth(ok))
		}
	}
	if t.Logf("before the close a follower's log says %v, and the voters chose %v", got, want); got != want || want[0] == 0 || v.Seal(office, rail) != nil {
		t.Error("the limit is gone")
	}
}
