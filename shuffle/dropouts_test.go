package shuffle

import (
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	mathrand "math/rand/v2"
	"slices"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/sig"
)

// BenchmarkDropouts gives one office the same voters under both ways of dealing
// with dropouts. The cryptography is real and timed; the network is a model.
// Run it with -benchtime 1x.
func BenchmarkDropouts(b *testing.B) {
	f := federationtest.New(federationtest.Flat(12_200))
	for _, loss := range []float64{0.02, 0.05, 0.08} {
		for name, design := range map[string]func(*trial, []*resident) []*resident{"shares": (*trial).withShares, "rerun": (*trial).withReruns} {
			b.Run(fmt.Sprintf("%.0f%%/%s", 100*loss, name), func(b *testing.B) {
				for b.Loop() {
					t := &trial{f: f, loss: loss, spent: map[string]time.Duration{}}
					t.serve(design)
					t.report(b)
				}
			})
		}
	}
}

const (
	trialVoters  = 6000 // measured; more keep coming until these are served
	trialRate    = 20   // arrivals a second, as at an average office in the closing hour
	trialTimeout = 0.5  // seconds that a step waits for the silent
	trialRelay   = 0.02 // round trip between office and relay
	trialEnd     = 12_200 / trialRate
)

type resident struct {
	index          int
	key            sig.PrivateKey
	fate           *mathrand.Rand // decides its dropouts, the same under both designs
	rtt            float64
	arrived, ready float64
	started        float64 // when its first batch did
	dropped        bool
}

type trial struct {
	f     *federationtest.Federation
	loss  float64
	now   float64
	queue []*resident

	service, waits, sizes              []float64
	batches, void, tokens, bytes, drop int
	spent                              map[string]time.Duration
}

func sure[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (t *trial) time(party string, work func()) {
	start := time.Now()
	work()
	t.spent[party] += time.Since(start)
}

// serve forms batches by the manifest's policy until the measured voters have tokens.
func (t *trial) serve(design func(*trial, []*resident) []*resident) {
	mixing, arrivals, at := t.f.Manifest.Mixing, mathrand.New(mathrand.NewPCG(1, 1)), 0.0
	for _, index := range arrivals.Perm(t.f.Rolls[0].Len()) {
		at += arrivals.ExpFloat64() / trialRate
		t.queue = append(t.queue, &resident{
			index: len(t.queue), key: t.f.Credentials[0][index].Key(), fate: mathrand.New(mathrand.NewPCG(2, uint64(index))),
			rtt: 0.02 * math.Pow(10, arrivals.Float64()), arrived: at, ready: at, started: -1,
		})
	}
	for len(t.waits) < trialVoters && t.now < trialEnd {
		slices.SortStableFunc(t.queue, func(a, b *resident) int { return int(math.Copysign(1, a.ready-b.ready)) })
		t.now = min(t.queue[mixing.Batch-1].ready, max(t.queue[0].ready+mixing.Patience.Seconds(), t.queue[mixing.Floor-1].ready))
		size := min(mixing.Batch, slices.IndexFunc(t.queue, func(r *resident) bool { return r.ready > t.now }))
		batch := slices.Clone(t.queue[:size])
		t.queue, t.batches = t.queue[size:], t.batches+1
		for _, r := range batch {
			if r.started < 0 {
				r.started = t.now
			}
		}
		t.settle(batch, design(t, batch))
	}
}

// settle counts the served, and sends the rest of a batch back to the queue.
func (t *trial) settle(batch, served []*resident) {
	if served == nil {
		t.void++
	}
	for _, r := range batch {
		if !slices.Contains(served, r) {
			r.ready = max(r.ready, t.now)
			t.queue = append(t.queue, r)
			continue
		}
		if t.tokens++; r.index >= trialVoters {
			continue
		}
		t.waits, t.sizes = append(t.waits, t.now-r.arrived), append(t.sizes, float64(len(served)))
		if r.dropped {
			t.drop++
		} else {
			t.service = append(t.service, t.now-r.started)
		}
	}
}

// vanishes decides whether a voter drops out instead of sending a message.
func (t *trial) vanishes(r *resident) (gone, silent bool) {
	if r.fate.Float64() >= t.loss {
		return false, false
	}
	return true, r.fate.IntN(2) == 0
}

// step sends each seat its message, if it has one, and waits for the answers.
func (t *trial) step(seats []*resident, messages func(int) []byte, answer func(*resident, []byte) ([]byte, error), add func(int, []byte) error) {
	slowest := 0.0
	for place, r := range seats {
		message := messages(place)
		if message == nil {
			continue
		}
		var reply []byte
		t.bytes, slowest = t.bytes+len(message), max(slowest, r.rtt)
		if gone, silent := t.vanishes(r); gone {
			r.dropped, r.ready = true, t.now+2+8*r.fate.Float64()
			if silent {
				slowest = trialTimeout
			}
			continue
		}
		t.time("voter", func() { reply = sure(answer(r, message)) })
		t.time("office", func() { sure(0, add(place, reply)) })
		t.bytes += len(reply)
	}
	t.now += slowest
}

func (t *trial) config(r *resident) MemberConfig {
	return MemberConfig{Manifest: t.f.Manifest, Credential: r.key, Rand: rand.Reader}
}

func freshToken(int) sig.PublicKey { key := sig.NewKey(sig.Random(rand.Reader)); return key.Public() }

// seat checks the joins of a batch, and returns its invitations and its voters by place.
func (t *trial) seat(batch []*resident, join func(*resident) Join) (first *Invitations, seats []*resident) {
	joins := make([]Join, len(batch))
	for i, r := range batch {
		t.time("voter", func() { joins[i] = join(r) })
		t.bytes += joinSize
	}
	t.time("office", func() {
		allSigned(&MemberConfig{Manifest: t.f.Manifest}, joins)
		first = sure(sure(NewRoster(t.f.Signer(0, 0), 1, []int{0}, 0, joins)).Invitations(t.f.Rolls[0]))
	})
	for _, j := range first.roster.Joins {
		seats = append(seats, batch[slices.Index(joins, j)])
	}
	return first, seats
}

// issue decodes a run, and returns its members once each has found its token.
func (t *trial) issue(run *Run, seats []*resident, tag func(*resident) Tag) (served []*resident) {
	var result Result
	var err error
	if t.time("office", func() { _, result, err = run.Decode(t.f.Rolls[0]) }); err != nil {
		return nil
	}
	for place := range result.Members.All() {
		if served = append(served, seats[place]); !result.Polynomials[0].IsRoot(tag(seats[place])) {
			panic("a token is lost")
		}
	}
	return served
}

func (t *trial) withShares(batch []*resident) []*resident {
	members := map[*resident]*Member{}
	first, seats := t.seat(batch, func(r *resident) Join {
		members[r] = NewMember(t.config(r))
		return sure(ParseJoin(sure(members[r].Join(1, [8]byte{}))))
	})
	run := NewRun(t.f.Signer(0, 0), first.roster)
	var lists [][]byte
	var status []byte
	var err error
	t.step(seats, func(place int) (b []byte) { t.time("office", func() { b = first.For(place) }); return b },
		func(r *resident, b []byte) ([]byte, error) { return members[r].Commit(b, freshToken) }, run.AddCommit)
	if t.time("office", func() { lists, err = run.CloseCommits() }); err != nil {
		return nil
	}
	t.step(seats, func(place int) []byte { return lists[place] },
		func(r *resident, b []byte) ([]byte, error) { return members[r].Vector(b) }, run.AddVector)
	if t.time("office", func() { status, err = run.CloseVectors() }); err != nil {
		return nil
	}
	if status != nil {
		t.recover(run, status, seats, members)
	}
	return t.issue(run, seats, func(r *resident) Tag { return members[r].tags[0] })
}

// recover takes shares from the fastest first. One who drops out here keeps its token.
func (t *trial) recover(run *Run, status []byte, seats []*resident, members map[*resident]*Member) {
	var recovery *Recovery
	t.time("office", func() { recovery = sure(NewRecovery(t.f.Manifest, 0, status)) })
	took := trialTimeout
	for _, place := range slices.SortedFunc(run.Members().All(), func(a, b int) int { return int(math.Copysign(1, seats[a].rtt-seats[b].rtt)) }) {
		var shares []byte
		r := seats[place]
		t.time("voter", func() { shares = sure(members[r].Shares(status)) })
		if t.bytes += len(status) + len(shares); shares == nil {
			continue
		}
		if gone, _ := t.vanishes(r); gone {
			r.dropped = true
			continue
		}
		t.time("office", func() {
			for _, key := range sure(recovery.AddShares(shares)) {
				if sure(0, run.AddKey(key)); run.Recovered() {
					took = r.rtt
				}
			}
		})
	}
	t.now += took + trialRelay
}

func (t *trial) withReruns(batch []*resident) []*resident {
	members := map[*resident]*plainMember{}
	first, all := t.seat(batch, func(r *resident) Join { members[r] = newPlainMember(t.config(r), 1); return members[r].join })
	run := newPlainRun(t.f.Signer(0, 0), first)
	for {
		var seats []*resident
		for place := range run.remaining.All() {
			seats = append(seats, all[place])
		}
		var invitations [][]byte
		var list []byte
		var err error
		t.time("office", func() { invitations = run.attempt() })
		t.step(seats, func(rank int) []byte { return invitations[rank] },
			func(r *resident, b []byte) ([]byte, error) { return members[r].commit(b, freshToken) }, run.addCommit)
		if t.time("office", func() { list, err = run.closeCommits() }); err != nil {
			return nil
		}
		t.step(seats, func(rank int) []byte {
			if !run.list.committed.Has(rank) {
				return nil
			}
			return list
		}, func(r *resident, b []byte) ([]byte, error) { return members[r].vector(b) }, run.AddVector)
		if t.time("office", func() { err = run.closeVectors() }); err == nil {
			return t.issue(run.Run, seats, func(r *resident) Tag { return members[r].tags[0] })
		} else if !errors.Is(err, errAborted) {
			return nil
		}
	}
}

func (t *trial) report(b *testing.B) {
	for name, values := range map[string][]float64{"service-s": t.service, "wait-s": t.waits, "members": t.sizes} {
		slices.Sort(values)
		tail := 99
		if name == "members" {
			tail = 1
		}
		b.ReportMetric(values[len(values)/2], name+"-p50")
		b.ReportMetric(values[len(values)*tail/100], fmt.Sprintf("%s-p%d", name, tail))
	}
	for party, d := range t.spent {
		b.ReportMetric(d.Seconds()*1000/float64(t.tokens), party+"-ms/token")
	}
	b.ReportMetric(float64(t.bytes)/1000/float64(t.tokens), "kB/token")
	b.ReportMetric(100*float64(t.void)/float64(t.batches), "void-%")
	b.ReportMetric(100*float64(t.drop)/float64(len(t.waits)), "dropped-%")
	b.ReportMetric(float64(trialVoters-len(t.waits)), "unserved")
}
