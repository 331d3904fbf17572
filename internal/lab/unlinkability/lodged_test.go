package unlinkability

import (
	"bytes"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/holder"
	"referendum/internal/node/host"
	"referendum/lodging"
	"referendum/protocol"
	"referendum/record"
	"referendum/sig"
	"referendum/wire"
)

// A lodger is one lodgement, from its voter to the sealed log. The office sees both halves of that way,
// and must not be able to join them at the deposit. A holder must not be able to at the envelope.
type lodger struct {
	// The office knows these of the voter. A holder knows the last two.
	arrived time.Duration
	frames  []byte // all that came from the voter's address
	inBatch int
	deposit lodging.Parcel

	// A holder knows these of the voter, and the office knows them of the ballot.
	envelope lodging.Parcel
	inReply  int

	// Everybody knows these of the ballot.
	ballot              elgamal.Ballot
	inTranscript, inLog int
}

// A lodgedVote is one in which everybody lodges, while leaders and holders' replicas fail.
type lodgedVote struct {
	*vote
	questions []holder.Message // every request for a mix
	batches   [][]*lodger
}

var lodged = sync.OnceValue(func() *lodgedVote {
	s := setting{voters: *voters / 2, unfilled: true, plan: func(_ *vote, _ int, p *simulation.Plan) { p.Lodge, p.Offence = true, 0 }}
	v := &lodgedVote{vote: newVote(s)}
	v.planFailovers(time.Duration(s.voters) * arrivalGap)
	v.killTheLeaderAtItsFirstMix()
	v.finish()
	v.readMixes()
	return v
})

// mixIn returns the question or answer about a mix that an event holds, if it is of the given kinds.
func mixIn(e world.Event, kind world.EventKind, message host.Kind) (holder.Message, bool) {
	m, err := holder.ParseMessage(e.Body)
	return m, err == nil && e.Kind == kind && e.Message == message && m.Topic == holder.Mix
}

func (v *lodgedVote) killTheLeaderAtItsFirstMix() {
	var once sync.Once
	v.Tap(func(e world.Event) {
		if _, isReply := mixIn(e, world.Received, host.KindFromHolder); isReply {
			once.Do(func() {
				v.After(0, v.machine(e.Machine).Kill)
				v.After(downTime, v.machine(e.Machine).Start)
			})
		}
	})
}

func readQuestion(q holder.Message) (lodging.Batch, []lodging.Parcel) {
	r := wire.NewReader(q.Body)
	r.Bytes(record.MaxKeySetSize)
	batch := lodging.ReadBatch(r)
	wire.ReadList(r, federation.MaxHolders, federation.ReadStatement)
	return batch, lodging.ReadParcels(r)
}

func (v *lodgedVote) readMixes() {
	frames, arrivals := map[int][]byte{}, map[lodging.Stub]world.Event{}
	replies := map[sig.Digest]*lodging.Reply{}
	for _, e := range v.atOffice {
		if q, isQuestion := mixIn(e, world.Sent, host.KindToHolder); isQuestion {
			v.questions = append(v.questions, q)
		}
		if a, isReply := mixIn(e, world.Received, host.KindFromHolder); isReply {
			replies[sig.Digest(a.Body)] = lodging.ReadReply(wire.NewReader(a.Body[len(sig.Digest{}):]))
		}
		if e.Kind != world.FrameIn {
			continue
		}
		frames[e.Address] = append(frames[e.Address], e.Body...)
		if kind, body := protocol.Split(e.Body); kind == protocol.KindLodgements {
			for _, g := range must.Get(protocol.ParseLodgements(body)).Each {
				arrivals[g.Deposit.Stub()] = e
			}
		}
	}
	for _, q := range v.questions {
		lane := v.Keys(office).Lane(q.Referendum)
		batch, deposits := readQuestion(q)
		reply := replies[lane.BatchID(batch)]
		if reply == nil {
			continue // it was asked for before
		}
		delete(replies, lane.BatchID(batch))
		lodgers := v.trace(lane, batch, deposits, reply)
		for i, g := range lodgers {
			came := arrivals[batch.Members[i].Stub]
			g.arrived, g.frames = came.At, frames[came.Address]
		}
		v.batches = append(v.batches, lodgers)
	}
}

// trace finds out the truth about a batch, as the office and a holder could together: it mixes each deposit by itself.
func (v *lodgedVote) trace(lane *lodging.Lane, batch lodging.Batch, deposits []lodging.Parcel, reply *lodging.Reply) (lodgers []*lodger) {
	keys, secrets, run := v.Keys(office), v.Federation.Secrets, record.PoolRun(lane.Referendum(), batch.First)
	outer, inner := must.Get(keys.HoldersLodgingSecret(keys.Dealer(), secrets[keys.Dealer()][0])), keys.OfficeLodgingSecret(secrets[office][0])
	published := must.Get(lodging.ParseTranscript(must.Get(must.Get(v.source().Transcript(run))()))).Ballots()
	for i := range batch.Members {
		alone := lodging.Batch{Members: batch.Members[i : i+1]}
		opened := must.Get(lane.MixDeposits(outer, alone, deposits[i:i+1]))
		g := &lodger{inBatch: i, deposit: deposits[i], envelope: opened.Envelopes[0]}
		g.ballot = must.Get(lane.MixEnvelopes(inner, alone, opened, nil)).Ballots()[0]
		g.inReply = slices.IndexFunc(reply.Envelopes, func(p lodging.Parcel) bool { return bytes.Equal(p, g.envelope) })
		g.inTranscript = slices.IndexFunc(published, func(b elgamal.Ballot) bool { return bytes.Equal(b, g.ballot) })
		inclusion, _ := must.Get(v.source().Log(lane.Referendum())).Prove(run, g.ballot.Token())
		g.inLog = inclusion.Index
		lodgers = append(lodgers, g)
	}
	return lodgers
}

// score takes an analysis that says how strongly it suspects the voter of one lodger of the ballot of another.
func (v *lodgedVote) score(suspect func(voter, ballot *lodger) float64) (s score) {
	for _, batch := range v.batches {
		rows, owners := make([][]float64, len(batch)), make([]int, len(batch))
		for i, ballot := range batch {
			owners[i] = i
			for _, voter := range batch {
				rows[i] = append(rows[i], suspect(voter, ballot))
			}
		}
		s.add(rows, owners, len(batch))
	}
	return s
}

// byRanks suspects the voter whose rank by one key is nearest to the ballot's by another.
func (v *lodgedVote) byRanks(ofVoter, ofBallot func(*lodger) int) score {
	voterRanks, ballotRanks := map[*lodger]float64{}, map[*lodger]float64{}
	for _, batch := range v.batches {
		for _, g := range batch {
			voterRanks[g], ballotRanks[g] = fraction(batch, g, ofVoter), fraction(batch, g, ofBallot)
		}
	}
	return v.score(func(voter, ballot *lodger) float64 { return -math.Abs(voterRanks[voter] - ballotRanks[ballot]) })
}

// byBytes suspects a voter whose bytes have any eight in a row in common with the ballot's.
func (v *lodgedVote) byBytes(ofVoter, ofBallot func(*lodger) []byte) score {
	marks, shared := finder[*lodger]{}, map[[2]*lodger]bool{}
	all := slices.Concat(v.batches...)
	for _, g := range all {
		for b := ofBallot(g); len(b) >= 8; b = b[1:] {
			marks[mark(b)] = g
		}
	}
	for _, voter := range all {
		for _, ballot := range marks.in(ofVoter(voter)) {
			shared[[2]*lodger{voter, ballot}] = true
		}
	}
	return v.score(func(voter, ballot *lodger) float64 { return truth(shared[[2]*lodger{voter, ballot}]) })
}

func arrival(g *lodger) int           { return int(g.arrived) }
func placeInBatch(g *lodger) int      { return g.inBatch }
func placeInReply(g *lodger) int      { return g.inReply }
func openedByOffice(g *lodger) []byte { return slices.Concat([]byte(g.envelope), g.ballot) }

// In each control of an order, the holder keeps that order. In that of the bytes, it hands over what it finds in a deposit.
func TestTheOfficeCannotJoinALodgerToAnEnvelope(t *testing.T) {
	v := lodged()
	t.Run("order of arrival", func(t *testing.T) { expect(t, v.byRanks(arrival, placeInReply), v.byRanks(arrival, arrival)) })
	t.Run("order in the batch", func(t *testing.T) {
		expect(t, v.byRanks(placeInBatch, placeInReply), v.byRanks(placeInBatch, placeInBatch))
	})
	t.Run("bytes", func(t *testing.T) {
		expect(t,
			v.byBytes(func(g *lodger) []byte { return g.frames }, openedByOffice),
			v.byBytes(func(g *lodger) []byte { return slices.Concat(g.frames, g.envelope) }, openedByOffice))
	})
}

// In the control of an order, the office keeps the holder's. In that of the bytes, it hands over what it finds in an envelope.
func TestAHolderCannotJoinAnEnvelopeToABallot(t *testing.T) {
	v := lodged()
	unmixed := v.byRanks(placeInReply, placeInReply)
	for name, published := range map[string]func(*lodger) int{
		"transcript": func(g *lodger) int { return g.inTranscript },
		"sealed log": func(g *lodger) int { return g.inLog },
	} {
		t.Run("order sent, and in the "+name, func(t *testing.T) { expect(t, v.byRanks(placeInReply, published), unmixed) })
		t.Run("order received, and in the "+name, func(t *testing.T) { expect(t, v.byRanks(placeInBatch, published), unmixed) })
	}
	t.Run("bytes", func(t *testing.T) {
		ballot := func(g *lodger) []byte { return g.ballot }
		expect(t, v.byBytes(func(g *lodger) []byte { return slices.Concat(g.deposit, g.envelope) }, ballot), v.byBytes(openedByOffice, ballot))
	})
}

// Two batches that differ in a few members could be subtracted.
func TestEveryLeaderAsksForTheSameBatches(t *testing.T) {
	v := lodged()
	batchOf := map[lodging.Stub]lodging.Batch{}
	for _, q := range v.questions {
		batch, _ := readQuestion(q)
		for _, m := range batch.Members {
			if before, asked := batchOf[m.Stub]; asked && !before.Equal(batch) {
				t.Fatal("a deposit is in two batches")
			}
			batchOf[m.Stub] = batch
		}
	}
	sealed := int(v.Seal(office, rail).Lodged + v.Seal(office, name).Lodged)
	if len(v.questions) == len(v.batches) || len(batchOf) != sealed || sealed != 2*len(v.Voters) {
		t.Errorf("no batch was asked for twice, or the analyses see %d ballots of the %d that are sealed", len(batchOf), sealed)
	}
}
