package simulation_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	holding "referendum/internal/node/holder"
	"referendum/internal/node/host"
	"referendum/merkle"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/voter"
	"referendum/wire"
)

// A forger has all of M's secrets, and so signs any closing as its majority. That covers
// a lying leader with a follower that has lost its disk, and signs a second time.
type forger struct {
	referendum int // of the batches that it shows

	s     *simulation.Simulation
	hosts map[federation.ReplicaID]host.Host
	// muted keeps M's own code from asking for a record.
	muted    bool
	records  map[federation.ReplicaID][]federation.Statement
	forged   [][]byte // the hashes of its closings
	refusals int      // answers that name another closing, since it began to ask
	// shares also counts each audit of a forged closing, which only a false log keeps from being a share. given has the shares alone.
	shares, given int
	logs          map[merkle.Hash]forgedLog // by closing
}

// newForger must be called before the first step.
func newForger(s *simulation.Simulation) *forger {
	f := &forger{s: s, hosts: map[federation.ReplicaID]host.Host{}, records: map[federation.ReplicaID][]federation.Statement{}}
	f.logs = map[merkle.Hash]forgedLog{}
	s.WrapHost = func(id federation.ReplicaID, h host.Host) host.Host {
		if id.Office != leaf {
			return h
		}
		f.hosts[id] = h
		return mutedHost{h, f}
	}
	s.Tap(func(e world.Event) {
		switch m := topicOf(e); {
		case e.Kind != world.Sent || e.Message != host.KindFromHolder:
		case m.Topic == holding.Share:
			f.shares++
			f.given++
		case m.Topic == holding.RollPiece || m.Topic == holding.LogPiece:
			f.serve(e, m)
		case m.Topic == holding.Record:
			signed := federation.ReadStatement(wire.NewReader(m.Body))
			isSigned := func(body []byte) bool { return bytes.Equal(body, signed.Body) }
			if f.forged != nil && !slices.ContainsFunc(f.forged, isSigned) {
				f.refusals++
			}
			if !slices.ContainsFunc(f.records[e.Machine], func(s federation.Statement) bool { return isSigned(s.Body) }) {
				f.records[e.Machine] = append(f.records[e.Machine], signed)
			}
		}
	})
	return f
}

type mutedHost struct {
	host.Host
	forger *forger
}

func (h mutedHost) Send(to federation.ReplicaID, kind host.Kind, body []byte) {
	if !h.forger.muted || topicOf(world.Event{Message: kind, Body: body}).Topic != holding.Record {
		h.Host.Send(to, kind, body)
	}
}

// closingOf signs the sum of some voters' ballots. If they are all of runs, it has a log to show for it, which leaves out all others.
func (f *forger) closingOf(voters []*simulation.Voter) *record.Closing {
	if log, isWhole := f.logOf(voters); isWhole {
		return f.show(log, recordtest.Closing(log.SealedLog))
	}
	return f.sign(record.Closing{Size: uint64(len(voters)) + 1, Saved: uint64(len(voters)), Sum: f.sumOf(voters)})
}

func (f *forger) sumOf(voters []*simulation.Voter) elgamal.Sum {
	var sums []elgamal.Sum
	for _, v := range voters {
		sums = append(sums, f.ballotOf(v.Results[0]).Sum())
	}
	return must.Get(elgamal.Add(sums...))
}

func (f *forger) sign(c record.Closing) *record.Closing {
	c.Office, c.Keys = leaf, f.s.Keys(leaf).Hash()
	c.Signatures = f.s.Federation.Majority(leaf, record.PurposeClosing, c.Body()).Signatures
	hash := c.Hash(f.s.Manifest)
	f.forged = append(f.forged, hash[:])
	return &c
}

func (f *forger) ballotOf(saved voter.Result) elgamal.Ballot {
	if lodged := saved.Receipt.Lodged; lodged != nil {
		return f.s.Keys(leaf).Key(0).Encrypt(lodged.Secret.Seed, saved.Choice)
	}
	return elgamal.Ballot(saved.Receipt.Cast.Encrypted)
}

// beg asks some holders to record a closing, and for its share on the records that it has so far.
func (f *forger) beg(c *record.Closing, holders ...int) {
	w, hash := record.Warrant{Keys: f.s.Keys(leaf), Closing: c}, c.Hash(f.s.Manifest)
	for _, office := range f.s.Manifest.Holders(leaf) {
		joint := federation.Statement{Office: office, Body: hash[:]}
		for _, m := range f.s.Offices[office] {
			for _, signed := range f.records[m.ID] {
				if bytes.Equal(signed.Body, joint.Body) {
					joint.Signatures = append(joint.Signatures, signed.Signatures...)
				}
			}
		}
		if len(joint.Signatures) >= f.s.Manifest.Offices[office].Majority() {
			w.Records = append(w.Records, joint)
		}
	}
	from := world.Pick(f.s.World, f.s.Offices[leaf])
	from.Turn(func() {
		for _, office := range holders {
			for _, to := range f.s.Offices[office] {
				f.hosts[from.ID].Send(to.ID, host.KindEmbargo, f.allClear(leaf))
				f.hosts[from.ID].Send(to.ID, host.KindToHolder, holding.Message{Topic: holding.Record, Body: c.Encode()}.Encode())
				f.hosts[from.ID].Send(to.ID, host.KindToHolder, holding.Message{Topic: holding.Share, Body: w.Append(nil)}.Encode())
			}
		}
	})
}

// allClear has M's signatures on an all-clear of some office. It is a true one of M wherever M has all the voters.
func (f *forger) allClear(signers int) []byte {
	const version, topicAnswer = 3, 1 // as in package embargo
	signed := f.s.Federation.Majority(leaf, record.PurposeAllClear, record.AllClearBody(0))
	return federation.AppendSignatures(wire.AppendU32(wire.AppendU32([]byte{version, topicAnswer}, 0), signers), signed.Signatures)
}

// keepBegging asks some holders, or else all, twice a second for good.
func (f *forger) keepBegging(c *record.Closing, holders ...int) {
	if holders == nil {
		holders = f.s.Manifest.Holders(leaf)
	}
	f.beg(c, holders...)
	f.s.After(time.Second/2, func() { f.keepBegging(c, holders...) })
}

func (f *forger) afterTheFirstShare(do func()) {
	begun := false
	f.s.Tap(func(world.Event) {
		if f.shares > 0 && !begun {
			begun = true
			f.s.After(0, do)
		}
	})
}

// getsASecondSum plays on for a while.
func (f *forger) getsASecondSum(t *testing.T) bool {
	t.Helper()
	if f.s.Pass(10 * time.Second); f.s.Err() != nil && !errors.Is(f.s.Err(), simulation.ErrSecondSum) {
		t.Fatal(f.s.Err())
	}
	return f.s.Err() != nil
}

const twoSums = " and two sums can be subtracted"

func TestHoldersGivenDifferentClosingsOpenNone(t *testing.T) {
	t.Parallel()
	s := newHeldVote(t)
	f := newForger(s)
	f.muted = true
	passUntil(s, heldCloses)
	for i, office := range heldHolders {
		f.keepBegging(f.closingOf(s.Voters[i:]), office)
	}
	if f.getsASecondSum(t) {
		t.Fatal(lieWorks + twoSums)
	}
	f.muted = false
	s.Pass(time.Second)
	if status := s.Running(leaf)[0].Status().Referenda[0]; f.shares > 0 || len(status.OtherClosing) != len(heldHolders) {
		t.Errorf("%d shares were given, and the office's status is %+v", f.shares, status)
	}
}

func TestHoldersOpenNoSecondClosingAfterLosingADiskEach(t *testing.T) {
	t.Parallel()
	s := newHeldVote(t)
	f := newForger(s)
	expectSaved(t, s, s.Voters)
	for i, office := range heldHolders {
		s.Offices[office][i].Disk.Restore(nil)
		s.Offices[office][i].Start()
	}
	f.keepBegging(f.closingOf(s.Voters[1:]))
	if f.getsASecondSum(t) {
		t.Fatal(lieWorks + twoSums)
	}
	if f.refusals == 0 {
		t.Error("no holder answered")
	}
}

// N2 is away during the count, and so would record any closing. N1 then goes back to
// its disks of before the close, all three of them. In the control its keepers do too.
func TestAHolderOnOldDisksOpensNoSecondClosing(t *testing.T) {
	t.Parallel()
	for _, control := range []bool{false, true} {
		s := newHeldVote(t)
		f := newForger(s)
		s.AfterTurn = s.CheckKeys // the control would break other promises first
		restored := s.Offices[1]
		if control {
			restored = slices.Concat(s.Offices...)
		}
		s.Pass(5 * time.Second)
		images := map[*world.Machine]world.Image{}
		each(restored, func(m *world.Machine) { images[m] = m.Disk.Image() })
		killOffice(s, 2)
		passUntil(s, heldCloses+5*time.Second)
		if f.muted = true; f.shares == 0 {
			t.Fatal("the true closing was not opened")
		}
		each(restored, func(m *world.Machine) { m.Disk.Restore(images[m]) })
		each(slices.Concat(s.Offices...), (*world.Machine).Start)
		f.keepBegging(f.closingOf(s.Voters[1:]))
		if got := f.getsASecondSum(t); got != control {
			t.Errorf("with the keepers restored too (%v), there is a second sum: %v", control, got)
		}
	}
}

func TestAllOfAnOfficesSecretsGetNoCountBeforeTheClose(t *testing.T) {
	t.Parallel()
	s := newHeldVote(t)
	f := newForger(s)
	s.Pass(5 * time.Second)
	running := f.closingOf(s.Voters)
	for range 8 {
		f.beg(running, heldHolders...)
		s.Pass(time.Second / 2)
	}
	if f.shares > 0 {
		t.Fatal(lieWorks, "and the running count can be read")
	}
	expectSaved(t, s, s.Voters)
}
