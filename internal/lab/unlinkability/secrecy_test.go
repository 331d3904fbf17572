//go:build tworounds

package unlinkability

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"referendum/elgamal"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/node/replica"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/voter"
)

// peel takes shares off a sum, and returns the counts that then show, or -1 for each that
// does not. It is all that the owners of those shares can do without breaking the group.
func peel(sum elgamal.Sum, most int, shares ...elgamal.Share) (counts []int) {
	at := func(b []byte, i int) *curve.RistrettoPoint {
		return must.Get(new(curve.RistrettoPoint).SetCompressed((*curve.CompressedRistretto)(b[32*i:])))
	}
	for j := range sum.Choices() {
		p, count := at(sum, 1+j), 0
		for _, share := range shares {
			p.Sub(p, at(share, j))
		}
		for ; count <= most && !p.IsIdentity(); count++ {
			p.Sub(p, curve.RISTRETTO_BASEPOINT_POINT)
		}
		if count > most {
			count = -1
		}
		counts = append(counts, count)
	}
	return counts
}

// A village votes 60 to 40, and those who come first all vote yes. The office's disks have
// every ballot. Neither its secrets nor a holder's show a count; both together are the control.
func TestAUnanimousBatchAndTheRunningCountStayHidden(t *testing.T) {
	const yes, no, village = 0, 1, 100
	v := newVote(setting{voters: village, closes: 10 * time.Minute, calm: true, steady: true, plan: func(_ *vote, place int, p *simulation.Plan) {
		p.Arrives, p.Choices = time.Duration(place)*2*time.Second, voter.Choices{rail: yes}
		if place >= 60 {
			p.Choices[rail] = no
		}
	}})
	v.Run(5 * time.Minute)
	keys, disk, f := v.Keys(office), v.Offices[office][2].Disk.Bytes(replica.EffectsFile), v.Federation
	var sums []elgamal.Sum
	var first, cast int // voters in the first batch, and in all
	for _, who := range v.Voters {
		if who.Done {
			ballot := who.Results[0].Receipt.Cast
			if !bytes.Contains(disk, []byte(ballot.Encrypted)) {
				t.Fatalf("a follower lacks the ballot of voter %d", who.Number)
			}
			first += int(truth(ballot.Run == v.Voters[0].Results[0].Receipt.Cast.Run))
			sums, cast = append(sums, elgamal.Ballot(ballot.Encrypted).Sum()), cast+1
		}
	}
	for name, want := range map[string][]int{"one ballot": {1, 0, 0, 0}, "the first batch": {first, 0, 0, 0}, "the running count": {60, cast - 60, 0, 0}} {
		n := want[yes] + want[no]
		sum := must.Get(elgamal.Add(sums[:n]...))
		w := recordtest.Warrant(f, keys, record.Closing{Referendum: rail, Saved: uint64(n), Sum: sum})
		holders := must.Get(w.Share(keys.Dealer(), f.Secrets[keys.Dealer()][0]))
		own := must.Get(w.Open(holders, f.Secrets[office][0])).OfficeShare
		for who, shares := range map[string][]elgamal.Share{"anyone": nil, "the office": {own}, "a holder": {holders}} {
			if got := peel(sum, village, shares...); slices.Max(got) >= 0 {
				t.Errorf("%s reads %v in %s", who, got, name)
			}
		}
		if got := peel(sum, village, own, holders); !slices.Equal(got, want) {
			t.Errorf("control: together they read %v in %s, want %v", got, name, want)
		}
	}
}
