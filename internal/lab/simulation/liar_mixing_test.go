package simulation_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	holding "referendum/internal/node/holder"
	"referendum/internal/node/host"
	"referendum/lodging"
	"referendum/protocol"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle/shuffletest"
	"referendum/sig"
	"referendum/wire"
)

// A holdersLie replaces what follows the batch's id in the answers of one topic. Nil stands for no answer.
type holdersLie struct {
	topic holding.Topic
	alter func(signer *federation.Signer, answer []byte) []byte
}

type lyingHolder struct {
	host.Host
	holdersLie
	signer *federation.Signer
	lies   *int
}

func (h lyingHolder) Send(to federation.ReplicaID, kind host.Kind, body []byte) {
	if m := topicOf(world.Event{Message: kind, Body: body}); kind == host.KindFromHolder && m.Topic == h.topic {
		*h.lies++
		id := m.Body[:len(sig.Digest{})]
		altered := h.alter(h.signer, slices.Clone(m.Body[len(id):]))
		if altered == nil {
			return
		}
		m.Body = slices.Concat(id, altered)
		body = m.Encode()
	}
	h.Host.Send(to, kind, body)
}

func inItsMix(alter func(*lodging.Reply)) holdersLie {
	return holdersLie{holding.Mix, func(_ *federation.Signer, answer []byte) []byte {
		reply := lodging.ReadReply(wire.NewReader(answer))
		alter(reply)
		return reply.Append(nil)
	}}
}

func TestEveryLodgedBallotCountsThoughAWholeHolderLies(t *testing.T) {
	t.Parallel()
	for name, lie := range map[string]holdersLie{
		"it records, and never mixes": {holding.Mix, func(*federation.Signer, []byte) []byte { return nil }},
		"its mix is cut short":        {holding.Mix, func(_ *federation.Signer, answer []byte) []byte { return answer[:100] }},
		"it garbles an envelope":      inItsMix(func(r *lodging.Reply) { r.Envelopes[0][70] ^= 1 }),
		"it drops an envelope":        inItsMix(func(r *lodging.Reply) { r.Envelopes, r.Mix.Faces = r.Envelopes[1:], r.Mix.Faces[1:] }),
		"it doubles an envelope":      inItsMix(func(r *lodging.Reply) { r.Envelopes[0], r.Mix.Faces[0] = r.Envelopes[1], r.Mix.Faces[1] }),
		"it claims an overlap": {holding.BatchRecord, func(signer *federation.Signer, _ []byte) []byte {
			return signer.Statement(record.PurposeCutRecord, make([]byte, len(sig.Digest{}))).Append(nil)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, liar := range heldHolders {
				s, lies := newPoolVote(t), 0
				s.WrapHost = func(id federation.ReplicaID, h host.Host) host.Host {
					if id.Office != liar {
						return h
					}
					return lyingHolder{h, lie, s.Federation.Signer(id.Office, id.Replica), &lies}
				}
				// No other holder mixes until the liar has had its turn.
				s.Drop = func(e world.Event) bool {
					return lies == 0 && e.Message == host.KindToHolder && e.Peer.Office != liar && topicOf(e).Topic == holding.Mix
				}
				passUntil(s, heldCloses)
				expectPoolSealedWithin(t, s, time.Second)
				if expectSaved(t, s, s.Voters); lies == 0 {
					t.Errorf("office %d had no chance to lie", liar)
				}
			}
		})
	}
}

// askHolders sends one question from M's last replica to all replicas of some holders, and lets them answer.
func (f *forger) askHolders(topic holding.Topic, body []byte, holders []int) {
	from := f.s.Offices[leaf][2]
	from.Turn(func() {
		for to := range holding.Replicas(f.s.Manifest, leaf, holding.Record) {
			if slices.Contains(holders, to.Office) {
				f.hosts[from.ID].Send(to, host.KindToHolder, holding.Message{Topic: topic, Referendum: f.referendum, Body: body}.Encode())
			}
		}
	})
	f.s.Pass(time.Second / 4)
}

// getsMixed shows a batch to some holders, and reports whether any holder mixes it on the records that come of that.
func (f *forger) getsMixed(keys *record.KeySet, places []int, holders ...int) (mixed bool) {
	cut, deposits := recordtest.Cut(f.s.Federation, keys, f.referendum, places)
	id, answers := keys.Lane(f.referendum).BatchID(cut.Batch), holding.NewAnswers(f.s.Manifest, leaf, record.PurposeCutRecord, nil)
	f.s.Tap(func(e world.Event) {
		m := topicOf(e)
		switch answer, found := bytes.CutPrefix(m.Body, id[:]); {
		case !found || len(answer) == 0 || e.Kind != world.Sent:
		case m.Topic == holding.BatchRecord:
			must.Get(answers.Take(e.Machine, answer))
		case m.Topic == holding.Mix:
			mixed = true
		}
	})
	f.askHolders(holding.Batch, record.ShowCut(keys, cut), holders)
	f.askHolders(holding.BatchRecord, id[:], holders)
	_, records := answers.Saying(id[:])
	f.askHolders(holding.Mix, holding.MixQuestion(keys, cut.Batch, records, deposits), heldHolders)
	return mixed
}

// newForgedPool has no voters, and M's keys.
func newForgedPool(t *testing.T) *forger {
	f := newForger(newSimulation(t, simulation.Config{Seed: 1, Federation: poolFederation, Memo: poolMemo}))
	f.s.Pass(time.Second / 2)
	return f
}

func placesFrom(first, n int) []int { return shuffletest.First(first + n)[first:] }

// P never hears of the first batch. Each holder then loses a disk, and restarts whole.
func TestHoldersMixNoTwoBatchesWithAVoterInCommon(t *testing.T) {
	t.Parallel()
	f := newForgedPool(t)
	s, keys := f.s, f.s.Keys(leaf)
	s.Drop = func(e world.Event) bool { return e.Message == host.KindAmongHolders }
	if !f.getsMixed(keys, placesFrom(0, poolBatch), heldHolders[:2]...) {
		t.Fatal("the first batch is not mixed")
	}
	for i, office := range heldHolders {
		s.Offices[office][i].Disk.Restore(nil)
		restartOffices(s, office)
		s.Pass(time.Second)
	}
	if f.getsMixed(keys, placesFrom(poolBatch-1, poolBatch), heldHolders...) {
		t.Error(lieWorks, "and the ballot that is in both batches is that voter's")
	}
	if f.getsMixed(otherSet(s.Federation, keys), placesFrom(0, poolBatch), heldHolders...) {
		t.Error(lieWorks, "under a second key set")
	}
	if !f.getsMixed(keys, placesFrom(0, poolBatch), heldHolders...) || !f.getsMixed(keys, placesFrom(poolBatch, poolBatch), heldHolders...) {
		t.Error("the same batch is not mixed again, or the next is not mixed")
	}
}

func TestHoldersMixNoBatchThatIsSmallOrHasOneRecord(t *testing.T) {
	t.Parallel()
	f := newForgedPool(t)
	if f.getsMixed(f.s.Keys(leaf), placesFrom(0, federation.MinFloor-1), heldHolders...) {
		t.Error(lieWorks, "and a ballot is hidden among too few")
	}
	if f.getsMixed(f.s.Keys(leaf), placesFrom(0, poolBatch), heldHolders[0]) {
		t.Error(lieWorks, "and each holder can be given another batch")
	}
}

// The holders have recorded a batch that M's log lacks, as after a loss that its keepers have shared.
func TestAnOfficeWhoseHoldersHaveRecordedAnotherBatchStopsAndSaysSo(t *testing.T) {
	t.Parallel()
	f := newForgedPool(t)
	s := f.s
	f.getsMixed(s.Keys(leaf), placesFrom(0, poolBatch), heldHolders...)
	const early = poolBatch + federation.MinFloor
	addPoolVoters(s, early)
	s.Pass(4 * time.Second)
	addPoolVoters(s, poolVoters-early)
	passUntil(s, heldCloses+overtime+5*time.Second)
	for _, node := range s.Running(leaf) {
		if status := node.Status(); status.Ready || !strings.Contains(status.Alarm, "has stopped taking votes") {
			t.Errorf("a replica is ready (%v), and its alarm is %q", status.Ready, status.Alarm)
		}
	}
	if saved(s) != early || s.Seal(leaf, 0) != nil || s.Err() != nil {
		t.Errorf("it has given %d receipts, or has sealed without them: %v", saved(s), s.Err())
	}
}

// A copier stands in front of M's doors for a holder and its accomplices among the voters.
// Each of those lodges a copy of the first voter's envelope, which the holder has got out of its deposit.
type copier struct {
	simulation.Node
	s        *simulation.Simulation
	envelope *lodging.Parcel
}

// isAccomplice picks three voters of each batch.
func isAccomplice(place int) bool { return place%8 == 5 }

func (c copier) Frame(conn host.Conn, frame []byte) {
	if kind, body := protocol.Split(frame); kind == protocol.KindLodgements {
		l, keys := must.Get(protocol.ParseLodgements(body)), c.s.Keys(leaf)
		lane := keys.Lane(0)
		place := slices.IndexFunc(c.s.Voters, func(v *simulation.Voter) bool { return v.Credential.Public() == l.Each[0].Credential })
		if place == 0 {
			batch, deposits := lodging.NewBatch(0, l.Each)
			secret := must.Get(keys.HoldersLodgingSecret(keys.Dealer(), c.s.Federation.Secrets[keys.Dealer()][0]))
			*c.envelope = must.Get(lane.MixDeposits(secret, batch, deposits)).Envelopes[0]
		} else if isAccomplice(place) {
			l.Each[0] = lane.Sign(&c.s.Voters[place].Credential, lane.Deposit(l.Each[0].Credential, *c.envelope, [32]byte{byte(place)}))
			frame = l.Frame()
		}
	}
	c.Node.Frame(conn, frame)
}

// All three batches are mixed at once, so the later ones are first made without knowing what the first has opened.
func TestACopiedEnvelopeIsOpenedOnceAndHoldsUpNoBatch(t *testing.T) {
	t.Parallel()
	s, envelope := newSimulation(t, simulation.Config{Seed: 1, Federation: poolFederation, Memo: poolMemo}), new(lodging.Parcel)
	s.WrapNode = func(_ federation.ReplicaID, _ host.Host, node simulation.Node) simulation.Node {
		return copier{node, s, envelope}
	}
	var honest []*simulation.Voter
	for place := range poolVoters {
		v := arriving(s, time.Second+time.Duration(place)*50*time.Millisecond, 10*time.Millisecond)
		if v.Lodge = true; isAccomplice(place) {
			s.Colluders = append(s.Colluders, v.Credential.Public())
		} else {
			honest = append(honest, v)
		}
	}
	s.Drop = func(e world.Event) bool {
		return topicOf(e).Topic == holding.Mix && s.Now() < heldCloses+10*time.Second
	}
	expectSaved(t, s, honest)
	opened := 0
	for first := 0; first < poolVoters; first += poolBatch {
		read := must.Get(s.Running(leaf)[0].Transcript(record.PoolRun(0, first)))
		opened += len(must.Get(lodging.ParseTranscript(must.Get(read()))).Ballots())
	}
	if opened != len(honest) {
		t.Error(lieWorks, "and the ballot that shows more than once is the first voter's")
	}
}

func TestDepositsGoOnlyToAHolderOrItsOfficials(t *testing.T) {
	t.Parallel()
	s := newPoolVote(t)
	var deposits [][]byte
	s.Tap(func(e world.Event) {
		if kind, body := protocol.Split(e.Body); e.Kind == world.FrameIn && kind == protocol.KindLodgements {
			deposits = append(deposits, must.Get(protocol.ParseLodgements(body)).Each[0].Deposit[32:64])
		}
		leaves := e.Kind == world.Sent && e.Peer.Office != leaf && !s.Manifest.HoldsFor(e.Peer.Office, leaf)
		if leaves && slices.ContainsFunc(deposits, func(d []byte) bool { return bytes.Contains(e.Body, d) }) {
			t.Errorf("%v has sent a deposit to %v", e.Machine, e.Peer)
		}
	})
	s.Pass(5 * time.Second)
	s.Drop = func(e world.Event) bool { return e.Message == host.KindToHolder }
	m := s.Leader(leaf)
	if _, err := simulation.NodeOn(m).BatchList(0); !errors.Is(err, api.ErrNotFound) {
		t.Errorf("before the close, the list gives %v", err)
	}
	passUntil(s, heldCloses+5*time.Second)
	list := must.Get(simulation.NodeOn(m).BatchList(0))
	ask := func(pass federation.Statement) (err error) {
		m.Turn(func() { _, err = simulation.NodeOn(m).Deposits(0, append(pass.Append(nil), list.IDs[2][:]...)) })
		return err
	}
	backup := s.Federation.Secrets[heldHolders[0]][1]
	pass := must.Get(list.Pass(s.Manifest, backup))
	if err := ask(pass); err != nil {
		t.Fatal(err)
	}
	for name, pass := range map[string]federation.Statement{
		"unsigned":         {Office: pass.Office, Body: pass.Body},
		"of no holder":     s.Federation.Majority(heldTop, "recovered mix", pass.Body),
		"for another list": must.Get((&record.BatchList{Keys: list.Keys}).Pass(s.Manifest, backup)),
	} {
		if err := ask(pass); !errors.Is(err, api.ErrRefused) {
			t.Errorf("a pass that is %s gives %v", name, err)
		}
	}
}
