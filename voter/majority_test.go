package voter_test

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle"
	"referendum/voter"
	"referendum/voter/native"
)

// A scriptedOffice gives the frames with which a replica answers an enquiry, or none if it is down. No check finds a ballot there.
type scriptedOffice func(federation.ReplicaID) [][]byte

func (o scriptedOffice) Dial(_ context.Context, to federation.ReplicaID, _ []byte) (voter.Conn, error) {
	frames := o(to)
	if frames == nil {
		return nil, voter.ErrNoReason
	}
	p := newPipe()
	for _, frame := range frames {
		p.frames <- frame
	}
	p.sent = func([]byte) { p.frames <- protocol.CheckedFrame(0) }
	return p, nil
}

func briefingOf(m *federation.Manifest, leader int, withdrawn federation.Lanes) []byte {
	b := protocol.Briefing{Manifest: m.Hash, Clock: federationtest.Opens, Leader: leader, OnRoll: true, Open: 1}
	b.Withdrawn = withdrawn
	return b.Frame()
}

// Replica 0, which a voter of a small town asks first, has not heard of the withdrawal.
func TestOneReplicaDoesNotHideAWithdrawal(t *testing.T) {
	ann, _ := residents()
	office := func(itsLeader, down int) scriptedOffice {
		return func(id federation.ReplicaID) [][]byte {
			switch id.Replica {
			case down:
				return nil
			case 0:
				return [][]byte{briefingOf(ann.Manifest, itsLeader, 0)}
			}
			return [][]byte{briefingOf(ann.Manifest, 1, 1)}
		}
	}
	const none = -1
	synctest.Test(t, func(t *testing.T) {
		foyer := voter.NewFoyer(ann, office(none, none))
		defer foyer.Close()
		if e, err := foyer.Enquire(t.Context(), nil); e.Fate(0) != voter.VoteWithdrawn {
			t.Errorf("the foyer believes a replica without a leader: %+v, %v", e, err)
		}
		if e, err := voter.Enquire(t.Context(), ann, office(0, none)); e.Fate(0) != voter.VoteWithdrawn {
			t.Errorf("an enquiry believes one replica: %+v, %v", e, err)
		}
		if found, err := voter.Check(t.Context(), ann, office(0, none)); err != nil || found[0].Fate != voter.VoteWithdrawn {
			t.Errorf("a check believes one replica: %+v, %v", found, err)
		}
		if e, err := voter.Enquire(t.Context(), ann, office(0, 2)); !e.Unseconded {
			t.Errorf("one word against another passes for the office's: %+v, %v", e, err)
		}
		if found, err := voter.Check(t.Context(), ann, office(0, 2)); !errors.Is(err, api.ErrUnreachable) {
			t.Errorf("a check settles for one word against another: %+v, %v", found, err)
		}
	})
}

func TestAFoyerHasALyingReplicaSeconded(t *testing.T) {
	ann, _ := residents()
	for _, withdrawn := range []federation.Lanes{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			var liar *federation.ReplicaID // the first to be asked
			dials := 0
			foyer := voter.NewFoyer(ann, scriptedOffice(func(id federation.ReplicaID) [][]byte {
				if dials, liar = dials+1, cmp.Or(liar, &id); *liar == id {
					return [][]byte{briefingOf(ann.Manifest, id.Replica, 0)}
				}
				return [][]byte{briefingOf(ann.Manifest, 1, withdrawn)}
			}))
			defer foyer.Close()
			if e, err := foyer.Enquire(t.Context(), nil); !e.Alone || dials != 1 {
				t.Fatalf("after %d dials the foyer says %+v, %v", dials, e, err)
			}
			e, err := foyer.Second(t.Context())
			if err != nil || e.Alone || e.Unseconded || len(e.Withdrawn) != int(withdrawn) || dials != 2+int(withdrawn) {
				t.Errorf("after %d dials the foyer says %+v, %v", dials, e, err)
			}
		})
	}
}

// lastDoor is an office whose other machines have no power.
type lastDoor struct{ scriptedOffice }

func (o lastDoor) Dial(ctx context.Context, to federation.ReplicaID, first []byte) (voter.Conn, error) {
	if to.Replica != 0 {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return o.scriptedOffice.Dial(ctx, to, first)
}

func TestATownWithoutAMajorityKeepsNoVoterFromTheQuestions(t *testing.T) {
	ann, _ := residents()
	synctest.Test(t, func(t *testing.T) {
		foyer := voter.NewFoyer(ann, lastDoor{func(federation.ReplicaID) [][]byte { return [][]byte{briefingOf(ann.Manifest, -1, 0)} }})
		defer foyer.Close()
		began := time.Now()
		if e, err := foyer.Enquire(t.Context(), nil); err != nil || !e.Unseconded || time.Since(began) > timing.LeastDial {
			t.Errorf("after %v it says %+v, %v", time.Since(began), e, err)
		}
	})
}

func TestReplicasThatHaveMovedAreAskedAgain(t *testing.T) {
	f := federationtest.New(federationtest.Flat(2, 1))
	var moves []*federation.Amendment
	for replica, address := range []string{"one.example:7100", "two.example:7100"} {
		a, _ := f.Amendment(federation.ReplicaID{Replica: replica}, address)
		moves = append(moves, a)
	}
	amendments := append([]byte{byte(protocol.KindAmendments)}, f.Manifest.EncodeAmendments(moves...)...)
	// arrive returns a voter with the frozen manifest, and her office. Its last replica answers after the others have failed.
	arrive := func() (voter.Config, scriptedOffice) {
		m := f.Manifest.Unamended()
		return must.Get(voter.NewConfig(m, f.Credentials[0][0])), func(id federation.ReplicaID) [][]byte {
			if id.Replica == len(moves) {
				time.Sleep(100 * time.Millisecond)
			} else if m.Replica(id) == f.Manifest.Replica(id) {
				return nil
			}
			return [][]byte{amendments, briefingOf(m, 0, 1)}
		}
	}
	synctest.Test(t, func(t *testing.T) {
		config, office := arrive()
		if e, err := voter.Enquire(t.Context(), config, office); !slices.Contains(e.Withdrawn, 0) {
			t.Errorf("the enquiry gives %+v, %v", e, err)
		}
		config, office = arrive()
		if _, err := voter.Check(t.Context(), config, office); err != nil {
			t.Errorf("the check fails: %v", err)
		}
	})
}

// A wholeOffice can be dialled, and has a web of offices above it.
type wholeOffice struct {
	voter.Transport
	voter.Web
}

// The office has signed for the ballot, and says nothing of a failure.
func TestACheckFindsThatTheTotalLeavesItsOfficeOut(t *testing.T) {
	for name, c := range map[string]struct {
		change func(liveCount)
		failed string
	}{
		"all have sealed":         {liveCount.sealAll, ""},
		"nobody has sealed":       {func(liveCount) {}, ""},
		"the town has no seal":    {liveCount.sealAbove, "O-0-0"},
		"the town sealed late":    {func(c liveCount) { c.sealAbove(); c.sealTown() }, "O-0-0"},
		"the province has failed": {func(c liveCount) { c.sealTown(); c.SealParent(c.top, 0) }, "O-0"},
		"the parent has not sealed": {func(c liveCount) {
			parent := c.Offices[c.province]
			parent.Change(func() { parent.Referenda[0].Fillings[0] = recordtest.Failed(c.count.Federation, 0, c.town, "flooded") })
			c.sealTown()
		}, "O-0-0"},
	} {
		count := newCount()
		m, n := count.Manifest, publictest.Start(t, count.Federation)
		c.change(liveCount{count, n})
		config := must.Get(voter.NewConfig(m, count.Credentials[count.town][0]))
		keys, origin := recordtest.KeySet(count.Federation, count.town), record.SeedOrigin{}
		ballot := record.Encrypt(keys.Key(0), shuffle.RunID{1}, 0, origin.Seed(m, &config.Key, 0, false), 0)
		config.Keys = keys
		office := scriptedOffice(func(federation.ReplicaID) [][]byte {
			return [][]byte{
				(&protocol.Briefing{Manifest: m.Hash, Clock: federationtest.Closes, OnRoll: true, Voted: 1}).Frame(),
				protocol.ReceiptsFrame(receiptsOf(count.Federation, count.town, ballot.Run, 1, ballot)), protocol.CheckedFrame(1),
			}
		})
		found := must.Get(voter.Check(t.Context(), config, wholeOffice{office, native.Transport{Manifest: m, DialTCP: n.Dial}}, origin.Code))[0]
		failed := ""
		if found.Fate == voter.Uncounted {
			failed = m.Offices[found.Failed].ID
		}
		if found.Verdict != voter.Shown || failed != c.failed {
			t.Errorf("%s: the verdict is %d, and %q has failed", name, found.Verdict, failed)
		}
	}
}
