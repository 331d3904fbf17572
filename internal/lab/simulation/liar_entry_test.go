package simulation_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/oasisprotocol/curve25519-voi/curve"
	pb "go.etcd.io/raft/v3/raftpb"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
	"referendum/sig"
	"referendum/wire"
)

// In these lies the leader gives its followers a false entry for a run, some with the help
// of a relay or a voter. The forgeries are made from the formats in docs/shuffle.md.

// A draft is the entry of a run with one lane, taken apart.
type draft struct {
	s         *simulation.Simulation
	run       shuffle.RunID
	head      []byte // the transcript's version and header
	places    []draftPlace
	sum       []byte
	signature []byte // the relay's
	envelopes []shuffle.Envelope
}

type draftPlace struct {
	promise                                 []byte // only if it is no member
	credential, commitment, signature, said []byte
}

func readDraft(s *simulation.Simulation, issue *shuffle.Issue) *draft {
	const headSize = 1 + 8 + 4 + 2 + 32 + 65 + 3*32
	r := wire.NewReader(slices.Clone(issue.Transcript))
	d := &draft{s: s, run: issue.Run, head: r.Take(headSize), envelopes: issue.Envelopes[0]}
	members := shuffle.ReadPositions(r)
	d.places = make([]draftPlace, members.Size())
	for place := range d.places {
		if p := &d.places[place]; members.Has(place) {
			p.credential, _, p.commitment, _, p.signature, p.said = r.Take(32), r.U32(), r.Take(32), r.U32(), r.Take(64), r.Take(32)
		} else {
			p.promise = r.Take(32)
		}
	}
	d.sum, d.signature = r.Take(shuffle.VectorSize(s.Manifest, 1)), r.Take(64)
	return must.Get(d, r.Done())
}

func (d *draft) members() shuffle.Positions {
	var members []int
	for place, p := range d.places {
		if p.promise == nil {
			members = append(members, place)
		}
	}
	return placesOf(len(d.places), members...)
}

func (d *draft) entry() []byte {
	b, lanes := d.members().Append(slices.Clone(d.head)), wire.AppendU32(nil, 1)
	for _, p := range d.places {
		if b = append(b, p.promise...); p.promise == nil {
			b = slices.Concat(b, p.credential, lanes, p.commitment, lanes, p.signature, p.said)
		}
	}
	box := ballotbox.New(d.s.Manifest, leaf, d.s.Federation.Rolls[leaf], d.s.Federation.Secrets[leaf][0].Gateway)
	return box.IssueEntry(&shuffle.Issue{
		Transcript: slices.Concat(b, d.sum, d.signature), Result: shuffle.Result{Run: d.run, Lanes: []int{0}}, Envelopes: [][]shuffle.Envelope{d.envelopes},
	})
}

// signAsRelay has the relay of the first run sign the draft's members and sum.
func (d *draft) signAsRelay() {
	id, hash := d.s.Manifest.Offices[leaf].Relays[0], sig.Hash(d.run, "sums", d.sum)
	body := slices.Concat(d.run[:], d.members().Append(nil), hash[:])
	d.signature = new(shuffle.SignAsRelay(d.s.Federation.Signer(id.Office, id.Replica), leaf, "mixed", body).Signature)[:]
}

// A forgery is a last run whose leader gives its followers another entry for the first run.
type forgery struct {
	*liar
	voters []*simulation.Voter
	run    shuffle.RunID
}

func newForgery(t *testing.T, forge func(f *forgery, d *draft) (entry []byte)) *forgery {
	s := newBusyTown(t, 1, 200, townCloses)
	f, r := &forgery{liar: lyingLeader(s), voters: addLastCrowd(s)}, newReader(s)
	var forged []byte
	f.onEntry(func(_ int, entry []byte) []byte {
		if r.mixed == nil || !bytes.HasPrefix(entry, ballotbox.IssueHead(r.mixed[0].Run)) {
			return entry
		}
		if f.run = r.mixed[0].Run; forged == nil {
			transcript := must.Get(ballotbox.Proof(entry))
			issue := &shuffle.Issue{Transcript: transcript, Result: must.Get(shuffle.CheckTranscript(s.Manifest, leaf, s.Federation.Rolls[leaf], transcript))}
			issue.Envelopes = issue.ReadEnvelopes(s.Manifest, wire.NewReader(r.mixed[0].Body[len(sig.Signature{}):]))
			forged = forge(f, readDraft(s, issue))
		}
		return forged
	})
	return f
}

// issued lets the leader lie and then fail for good. It reports whether its followers have issued the run.
func (f *forgery) issued(t *testing.T) bool {
	t.Helper()
	if !f.s.RunUntil(time.Minute, func() bool { return f.run != shuffle.RunID{} }) {
		t.Fatal("no entry was forged")
	}
	f.s.Run(time.Second / 2)
	f.s.Offices[leaf][0].Kill()
	f.s.Run(time.Minute)
	_, err := f.s.Running(leaf)[0].Transcript(f.run)
	return err == nil
}

// expectRefused wants the run void, and every voter served in another.
func (f *forgery) expectRefused(t *testing.T, harm string) {
	t.Helper()
	if f.issued(t) {
		t.Fatal(lieWorks, harm)
	}
	expectSaved(t, f.s, f.voters)
}

// expectWhole wants the run issued, with every ballot.
func (f *forgery) expectWhole(t *testing.T) {
	t.Helper()
	if !f.issued(t) {
		t.Fatal("the run is void")
	}
	if saved := f.s.Seal(leaf, 0).Saved(); saved < uint64(len(f.voters)+len(f.s.Fillers)) {
		t.Fatal(lieWorks, "and the seal has", saved, "ballots")
	}
	expectSaved(t, f.s, f.voters)
}

// The entry gives each envelope's cipher, to save the followers work. The leader spoils one.
func TestLeaderCannotLeaveOutABallot(t *testing.T) {
	t.Parallel()
	newForgery(t, func(_ *forgery, d *draft) []byte {
		d.signAsRelay() // which changes nothing, if the other forgeries are made rightly
		entry := d.entry()
		entry[len(entry)-1]++
		return entry
	}).expectWhole(t)
}

// jamWith returns the evidence of a run whose members have some tags. They are nobody's,
// since evidence needs no roll.
func (f *forgery) jamWith(key shuffle.RunKey, term uint64, tags []shuffle.Tag) (run shuffle.RunID, evidence []byte) {
	b := shuffletest.NewBatch(shuffletest.Config{Federation: f.s.Federation, Voters: shuffletest.First(len(tags)), Term: term, Key: &key, Memo: f.s.Memo})
	envelope := make(shuffle.Envelope, shuffle.EnvelopeSize(f.s.Manifest, 0))
	table := placesOf(len(tags), b.Voters...).Append(nil)
	for i, seat := range b.Seats {
		seat.Credential, seat.Ballots = sig.NewKey([32]byte{byte(i)}), []record.Ballot{}
		seat.Stakes[0] = shuffle.NewStake(f.s.Manifest, tags[i], f.s.NewRand(), f.s.Memo)
		seat.Stakes[0].Enclose(envelope)
		pad := [32]byte{1: byte(i + 1)}
		seat.Member = shuffle.NewMember(shuffle.MemberConfig{
			Manifest: f.s.Manifest, Credential: seat.Credential, KeySet: b.KeySet, Rand: bytes.NewReader(slices.Repeat(pad[:], 2)),
		}, seat.Stakes)
		seat.Rewrite = func(frame []byte) []byte {
			const commitmentsAt, lanesEnd = 32 + 2, 32 + 2 + 4 + 32 + 4
			body := must.Get(protocol.ParseAnswer(frame[1:])).Body
			a := must.Get(shuffle.ParseAnswer(body))
			table = slices.Concat(table, new(seat.Credential.Public())[:], body[commitmentsAt:lanesEnd], a.Signature[:], a.Vector,
				new(sig.Hash(a.Run, "deposit hash", a.Deposit))[:], pad[:], new(sig.Hash(f.s.Manifest.Hash, "envelope", envelope))[:])
			return frame
		}
	}
	// The run makes a request to mix, which takes a roll.
	roll := make([]sig.PublicKey, len(tags))
	for i, seat := range b.Seats {
		roll[i] = seat.Credential.Public()
	}
	b.Run = shuffle.NewRun(f.signer, must.Get(federation.NewRoll(roll)), b.Join())
	must.Do(b.Answer())
	return b.Run.Roster().Run, append(wire.AppendBytes([]byte{3}, b.Run.Roster().Encode()), table...)
}

// A leader has a run's tags before its followers do, and can write evidence that shows
// them. So a ballot must be saved whatever evidence has shown.
func TestLeaderCannotLeaveOutBallotsByFalseEvidence(t *testing.T) {
	t.Parallel()
	var issue []byte
	f := newForgery(t, func(f *forgery, d *draft) []byte {
		var tags []shuffle.Tag
		for _, v := range f.voters[1:] { // as it would from the envelopes
			tags = append(tags, v.Cast[0].Tag(f.s.Manifest, leaf))
		}
		issue = d.entry()
		return ballotbox.VerdictEntry(f.jamWith(shuffle.ReadRunKey(wire.NewReader(d.head[1+8+4+2:])), d.run.Term(), tags))
	})
	f.onRaft(func(_ int, m *pb.Message) {
		if entries := m.GetEntries(); issue != nil && len(entries) > 0 {
			last := entries[len(entries)-1]
			m.Entries, m.Commit = append(m.Entries, &pb.Entry{Term: last.Term, Index: new(last.GetIndex() + 1), Data: issue}), new(last.GetIndex()+1)
		}
	})
	f.hears = append(f.hears, func(_ federation.ReplicaID, _ host.Kind, body []byte) []byte {
		if issue != nil { // its own code would not understand the followers' answers
			return nil
		}
		return body
	})
	f.expectWhole(t)
	if len(must.Get(f.s.Running(leaf)[0].Verdicts())) != 1 {
		t.Error("the evidence is not in the log")
	}
}

// If all envelopes but one were junk, the village's total would be that voter's choice.
func TestLeaderAndRelayCannotSwapEnvelopesForJunk(t *testing.T) {
	t.Parallel()
	newForgery(t, func(_ *forgery, d *draft) []byte {
		for i, envelope := range d.envelopes[1:] {
			d.envelopes[1+i] = make(shuffle.Envelope, len(envelope))
		}
		d.signAsRelay()
		return d.entry()
	}).expectRefused(t, "and the total is one voter's choice")
}

// The leader, the relay and one voter have all the other answers. They mix a batch of their own
// ballots, and give that voter the commitment which makes up the difference.
func TestTheLastVoterCannotReplaceTheTokensOfARun(t *testing.T) {
	t.Parallel()
	point := func(b []byte) *curve.RistrettoPoint {
		return must.Get(new(curve.RistrettoPoint).SetCompressed((*curve.CompressedRistretto)(b)))
	}
	newForgery(t, func(f *forgery, d *draft) []byte {
		s, m := f.s, f.s.Manifest
		b := shuffletest.NewBatch(shuffletest.Config{Federation: s.Federation, Voters: shuffletest.First(len(d.places)), Memo: s.Memo})
		for i, seat := range b.Seats {
			token, envelope := castBy(s, elgamal.Secret{byte(i)}, 0)
			seat.Ballots, seat.Stakes[0] = []record.Ballot{}, shuffle.NewStake(m, shuffle.TagIn(m, leaf, 0, token), s.NewRand(), s.Memo)
			seat.Stakes[0].Enclose(envelope)
		}
		own, key := readDraft(s, new(must.Get(b.Play()).Issue)), f.voters[0].Credential
		thief := slices.IndexFunc(d.places, func(p draftPlace) bool { return sig.PublicKey(p.credential) == key.Public() })
		p := &d.places[thief]
		last := point(p.commitment)
		for place := range d.places {
			last.Sub(last.Add(last, point(own.places[place].commitment)), point(d.places[place].commitment))
		}
		p.commitment, d.sum, d.envelopes = must.Get(last.MarshalBinary()), own.sum, own.envelopes
		promise := sig.Hash(m.Hash, "promise", p.credential, wire.AppendU32(nil, 1), p.commitment)
		request := federation.Request{Credential: key.Public(), Lanes: 1, Rest: sig.Hash(d.run, "answer", wire.AppendU16(nil, thief), promise[:], p.said)}
		p.signature = new(key.Sign(request.Digest(m, leaf)))[:]
		d.signAsRelay()
		return d.entry()
	}).expectRefused(t, "and one voter has all the tokens")
}

// The leader keeps one answer from its own code. What the relay then takes out of the sum are that
// voter's pads, so the leader has its tag. It makes the voter a member after all.
func TestLeaderCannotIssueTheTokenOfAVoterWhomItCalledMissing(t *testing.T) {
	t.Parallel()
	var answers []*shuffle.Answer
	var late []byte
	var victim sig.PublicKey
	f := newForgery(t, func(_ *forgery, d *draft) []byte {
		a := answers[0]
		said := sig.Hash(d.run, "said", new(sig.Hash(d.run, "vector hash", a.Vector))[:], a.Contents[:], new(sig.Hash(d.run, "deposit hash", a.Deposit))[:])
		d.places[a.Position] = draftPlace{nil, victim[:], late[32+2+4:][:32], a.Signature[:], said[:]}
		clear(d.sum)
		for _, a := range answers[:len(d.places)] { // all the pads cancel
			addEntries(d.sum, a.Vector)
		}
		return d.entry()
	})
	joined := map[host.Conn]sig.PublicKey{}
	f.takes = append(f.takes, func(conn host.Conn, frame []byte) []byte {
		kind, body := protocol.Split(frame)
		if kind == protocol.KindJoin {
			joined[conn] = must.Get(protocol.ParseJoin(body)).Credential
		}
		if kind != protocol.KindAnswer {
			return frame
		}
		body = must.Get(protocol.ParseAnswer(body)).Body
		if answers = append(answers, must.Get(shuffle.ParseAnswer(body))); late == nil {
			late, victim = body, joined[conn]
			f.voters = slices.DeleteFunc(slices.Clone(f.voters), func(v *simulation.Voter) bool {
				if v.Credential.Public() == victim {
					v.Quit() // or it would lodge
				}
				return v.Done
			})
			return nil
		}
		return frame
	})
	f.expectRefused(t, "and it knows whose one token is")
}

// entrySize is that of one number in a vector.
const entrySize = 17

// addEntries adds one vector to another.
func addEntries(sum, vector []byte) {
	carry := 0
	for i := range slices.Backward(vector) {
		if (i+1)%entrySize == 0 {
			carry = 0
		}
		carry += int(sum[i]) + int(vector[i])
		sum[i], carry = byte(carry), carry>>8
	}
}
