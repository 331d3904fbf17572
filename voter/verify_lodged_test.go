package voter_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/voter"
	"referendum/voter/native"
)

const floor = federation.MinFloor

// A pooledCount is a vote on real handlers, whose town has a pool.
type pooledCount struct {
	liveCount
	pool *recordtest.Pool
	box  *record.Box
}

func newPooledCount(t *testing.T) pooledCount {
	spec := federationtest.Tree(4*floor, 1, 1)
	spec.Mixing = federation.Mixing{Batch: floor, Floor: floor, Patience: time.Second, LastCall: time.Minute}
	f := federationtest.New(spec)
	c := &count{Federation: f, town: f.Office("O-0-0"), province: f.Office("O-0"), top: f.Manifest.Top}
	return pooledCount{liveCount{c, publictest.Start(t, f)}, recordtest.NewPool(f, c.town, 0), record.NewBox(f.Manifest, c.town, 0)}
}

func (c pooledCount) web() voter.Web {
	return native.Transport{Manifest: c.pool.Manifest(), DialTCP: c.Dial}
}

// mix has a floor of voters mixed, from a place on the roll on.
func (c pooledCount) mix(from int) {
	mixed, town := c.pool.Save(c.box, c.pool.Lodgements(from, floor)), c.Offices[c.town]
	town.Change(func() { town.Transcripts[record.PoolRun(0, mixed.Batch.First)] = mixed.Encode() })
}

func (c pooledCount) seal() {
	c.SealLog(c.box.Seal())
	c.sealAbove()
}

func (c pooledCount) list(place int) {
	lodgement, _ := c.pool.Lodgement(place)
	c.box.Held(c.pool.Request(lodgement.Member()))
}

func (c pooledCount) handOutPaper(place int) {
	cancellation := record.Cancellation{Credential: c.pool.Credential(place).Public(), Cause: record.Paper}
	c.box.Order(recordtest.Signed(c.count.Federation, must.Get(record.NewCancellation(c.pool.Manifest(), c.town, cancellation))))
}

func (c pooledCount) cancelByMistake(place int) {
	desk := recordtest.NewDesk(c.count.Federation, c.town, 0)
	c.box.Order(desk.Cancellation(place, record.Cancellation{Cause: record.Died}))
	c.box.Order(desk.Reinstatement(place, 0))
}

func TestVerifyALodgement(t *testing.T) {
	for _, test := range []struct {
		name     string
		position int
		happens  func(pooledCount)
		standing voter.Standing
		err      error
	}{
		{"saved", 0, func(c pooledCount) { c.mix(0); c.seal() }, voter.Counted, nil},
		{"saved in the second batch", floor, func(c pooledCount) { c.mix(floor); c.mix(0); c.seal() }, voter.Counted, nil},
		{"held, and its voter never came back", record.Held, func(c pooledCount) { c.mix(0); c.seal() }, voter.Counted, nil},
		{"still open", record.Held, func(pooledCount) {}, voter.Pending, nil},
		{"no total yet", 0, func(c pooledCount) { c.mix(0); c.SealLog(c.box.Seal()) }, voter.Pending, nil},
		{"its office has failed", 0, pooledCount.sealAbove, voter.Uncounted, nil},
		{"below the floor", record.Held, func(c pooledCount) { c.list(0); c.seal() }, voter.BelowFloor, nil},
		{"withdrawn", record.Held, func(c pooledCount) { c.handOutPaper(0); c.mix(1); c.seal() }, voter.Withdrawn, nil},
		{"reinstated", record.Held, func(c pooledCount) { c.cancelByMistake(0); c.mix(1); c.seal() }, voter.Reinstated, nil},
		{"reinstated, and cast again", record.Held, func(c pooledCount) { c.cancelByMistake(0); c.mix(floor); c.mix(0); c.seal() }, voter.Counted, nil},
		{"reinstated, and not served again", record.Held, func(c pooledCount) { c.cancelByMistake(0); c.mix(1); c.list(0); c.seal() }, voter.Reinstated, nil},
		{"reinstated, and withdrawn", record.Held, func(c pooledCount) { c.cancelByMistake(0); c.handOutPaper(0); c.seal() }, voter.Withdrawn, nil},
		{"saved, and dropped", 0, func(c pooledCount) { c.mix(1); c.seal() }, voter.Pending, voter.ErrBroken},
		{"saved, and withdrawn", 0, func(c pooledCount) { c.handOutPaper(0); c.mix(1); c.seal() }, voter.Pending, voter.ErrBroken},
		{"held, and dropped", record.Held, pooledCount.seal, voter.Pending, voter.ErrBroken},
		{"held, and listed beside a batch", record.Held, func(c pooledCount) { c.mix(1); c.list(0); c.seal() }, voter.Pending, voter.ErrBroken},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newPooledCount(t)
			test.happens(c)
			m, own := c.pool.Manifest(), c.pool.Receipt(0, test.position)
			findings := voter.VerifyAll(t.Context(), m, []*record.Receipt{own.Receipt(), own.Receipt().Evidence()}, c.web(), nil, 0)
			for _, found := range findings {
				if found.Standing != test.standing || !errors.Is(found.Err, test.err) {
					t.Fatalf("got %+v", found)
				}
			}
			if proof := findings[0].Proof; test.standing == voter.Counted {
				if must.Get(voter.CheckProof(m, proof, nil)).Standing != voter.Counted || proof.Ballot.Token != own.Secret.Token() {
					t.Error("the proof is not that of the voter's ballot")
				}
			}
		})
	}
}

// paths returns what a lodger asks for, without the times.
func (c pooledCount) paths(t *testing.T, place, position int, wait time.Duration) (paths []string) {
	web := newTap(c.web())
	voter.VerifyAll(t.Context(), c.pool.Manifest(), []*record.Receipt{c.pool.Receipt(place, position).Receipt()}, web, nil, wait)
	for _, request := range web.requests {
		_, path, _ := strings.Cut(request, " ")
		paths = append(paths, path)
	}
	return paths
}

func TestAllLodgersOfABatchCheckItAlike(t *testing.T) {
	c := newPooledCount(t)
	c.mix(0)
	c.mix(floor)
	c.seal()
	first := c.paths(t, 0, 0, 0)
	if !slices.Equal(first, c.paths(t, 7, floor-1, 0)) || !slices.Equal(first, c.paths(t, 8, record.Held, 0)) {
		t.Error("the requests show which member makes them")
	}
	if slices.Equal(first, c.paths(t, floor, floor, 0)) {
		t.Error("the requests do not even show the batch")
	}
}

func TestALodgerWhoWaitsForTheTotalFetchesItsTranscriptOnce(t *testing.T) {
	c := newPooledCount(t)
	c.mix(0)
	c.SealLog(c.box.Seal())
	paths := c.paths(t, 0, 0, time.Second)
	if strings.Count(strings.Join(paths, " "), "transcript") != 1 {
		t.Errorf("it asks for %q", paths)
	}
}
