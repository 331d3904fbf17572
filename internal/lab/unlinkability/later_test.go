package unlinkability

import (
	"context"
	"encoding/hex"
	"errors"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/server/public"
	"referendum/record"
	"referendum/voter"
)

// These analyses are of what voters do after their batch.

// A query is a request that a server got.
type query struct {
	address int
	at      time.Duration // since that voter's first
	path    string
}

// A web carries voters' requests to the office's real handlers, and notes them.
type web struct {
	*vote
	handlers []*public.Handler
	queries  []query
}

func (v *vote) newWeb(t *testing.T) *web {
	w := &web{vote: v}
	for replica, m := range v.Offices[office] {
		h := public.NewHandler(public.Config{
			Signer: v.Federation.Signer(office, replica), Source: simulation.NodeOn(m), Lock: new(sync.Mutex), Status: simulation.NodeOn(m).Status,
			Dial: func(context.Context, string, string) (net.Conn, error) { return nil, errors.ErrUnsupported },
		})
		t.Cleanup(h.Close)
		w.handlers = append(w.handlers, h)
	}
	return w
}

// A sitting is one voter's use of the web. Each request has a new connection, and so
// takes three round trips.
type sitting struct {
	*web
	who    *simulation.Voter
	now    time.Duration
	suffix string // that a control adds to each path
}

func (s *sitting) Fetch(ctx context.Context, from federation.ReplicaID, path string) (int, []byte, error) {
	s.queries, s.now = append(s.queries, query{s.who.Number, s.now, path + s.suffix}), s.now+3*s.who.RoundTrip
	answer := httptest.NewRecorder()
	s.handlers[from.Replica].ServeHTTP(answer, httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil))
	return answer.Code, answer.Body.Bytes(), nil
}

// A checker is a program that checks the count.
type checker func(t *testing.T, s *sitting, receipts []*record.Receipt)

func verifyAll(t *testing.T, s *sitting, receipts []*record.Receipt) {
	for _, found := range voter.VerifyAll(t.Context(), s.Manifest, receipts, s, s.Memo, 0) {
		if found.Err != nil || (found.Standing == voter.Counted) != (s.Seal(office, rail) != nil) {
			t.Fatalf("voter %d found %+v", s.who.Number, found)
		}
	}
}

// checkTheCount has everyone who has receipts check them, and returns the queries by address.
func (w *web) checkTheCount(t *testing.T, check checker) map[int][]query {
	queries := map[int][]query{}
	for _, who := range w.Voters {
		var receipts []*record.Receipt
		for _, result := range who.Results {
			if result.Receipt != nil {
				receipts = append(receipts, result.Receipt)
			}
		}
		w.queries = nil
		if check(t, &sitting{web: w, who: who}, receipts); w.queries != nil {
			queries[who.Number] = w.queries
		}
	}
	return queries
}

// byGaps times the sitting that names a ballot, or else one that names its batch, and
// suspects the member with that round trip. It does not even use the address.
func byGaps(sittings map[int][]query) suspicion {
	ids, naming := regexp.MustCompile("[0-9a-f]{64}"), map[string][][]query{}
	for _, address := range slices.Sorted(maps.Keys(sittings)) {
		named := map[string]bool{}
		for _, q := range sittings[address] {
			for _, id := range ids.FindAllString(q.path, -1) {
				named[id] = true
			}
		}
		for id := range named {
			naming[id] = append(naming[id], sittings[address])
		}
	}
	return func(b *batch, x ballot) func(member) float64 {
		found := naming[hex.EncodeToString(x.Token[:])]
		if found == nil {
			found = naming[b.run.String()]
		}
		if len(found) == 0 {
			return nil
		}
		roundTrip := found[x.order%len(found)][1].at / 3
		return func(m member) float64 { return -float64((m.roundTrip - roundTrip).Abs()) }
	}
}

func TestLeak8TimingAVoterWhoChecksTheCount(t *testing.T) {
	byToken := func(t *testing.T, s *sitting, receipts []*record.Receipt) {
		for i, receipt := range receipts {
			s.suffix = "&token=" + hex.EncodeToString(receipt.Cast.Token[:])
			verifyAll(t, s, receipts[i:i+1])
		}
	}
	v := newVote(setting{voters: *voters / 4, calm: true})
	v.Run(time.Duration(len(v.Voters))*arrivalGap + 20*time.Second)
	w := v.newWeb(t)
	if v.Seal(office, rail) != nil {
		t.Fatal("the vote has closed")
	}
	before, beforeByToken := w.checkTheCount(t, verifyAll), w.checkTheCount(t, byToken)
	batches := v.finish().officeView().batches
	t.Run("before the close", func(t *testing.T) {
		expect(t, v.score(batches, byGaps(before)), v.score(batches, byGaps(beforeByToken)))
	})
	t.Run("after the close", func(t *testing.T) {
		expect(t, v.score(batches, byGaps(w.checkTheCount(t, verifyAll))), v.score(batches, byGaps(w.checkTheCount(t, byToken))))
	})
}

// One voter in ten answers the second question, and the rest skip it. The analysis has
// more than any relay: each member's deposit, and every query with its address.
func TestCountingQueriesDoesNotShowWhoAnswered(t *testing.T) {
	v := hold(setting{voters: *voters / 4, calm: true, plan: func(v *vote, _ int, p *simulation.Plan) {
		if !v.Chance(0.1) {
			p.Choices[name] = voter.NoAnswer
		}
	}})
	w, skipped := v.newWeb(t), record.NoAnswer(v.Manifest, name)
	counts := func(check checker) score {
		queries := w.checkTheCount(t, check)
		return v.score(v.officeView().batches, func(b *batch, x ballot) func(member) float64 {
			if b.lane != name || v.Choice(x.Ballot) == skipped {
				return nil
			}
			return func(m member) float64 { return float64(len(queries[m.address]) + len(m.Deposit)) }
		})
	}
	expect(t, counts(verifyAll), counts(func(t *testing.T, s *sitting, receipts []*record.Receipt) {
		verifyAll(t, s, slices.DeleteFunc(receipts, func(r *record.Receipt) bool { return must.Get(r.Choice(s.Manifest)) == skipped }))
	}))
}

// Half the voters leave a question out, and come back for it at any time in ten minutes.
func TestAQuestionAnsweredOnALaterVisitIsNotLinked(t *testing.T) {
	const spread = 10 * time.Minute
	holdTwoVisits := func(s setting) *vote {
		s.voters, s.closes, s.calm, s.steady = *voters/4, spread+3*time.Minute, true, true
		s.plan = func(_ *vote, i int, p *simulation.Plan) {
			if i%2 == 0 {
				delete(p.Choices, name)
			}
		}
		v := newVote(s)
		v.Run(2 * time.Minute)
		for _, who := range v.Voters {
			if _, answered := who.Choices[name]; who.Done && !answered {
				plan := who.Plan
				plan.Arrives, plan.Choices = v.Between(0, spread), voter.Choices{name: v.Rand.IntN(9)}
				again := v.AddVoter(plan)
				again.Wallet = who.Wallet
			}
		}
		return v.finish()
	}
	v := holdTwoVisits(setting{})
	t.Run("the first visit's ballots", func(t *testing.T) {
		control := holdTwoVisits(setting{wrapVoter: askByToken})
		expect(t, v.score(v.officeView().batches, nearestContact), control.score(control.officeView().batches, nearestContact))
	})
	// They come back one by one, and so lodge. In the control the holder keeps their order.
	t.Run("the later ballots", func(t *testing.T) {
		later := &lodgedVote{vote: v}
		if later.readMixes(); len(slices.Concat(later.batches...)) < *voters/8 {
			t.Fatal("the later ballots are not among the lodged ones")
		}
		expect(t, later.byRanks(arrival, placeInReply), later.byRanks(arrival, arrival))
	})
}
