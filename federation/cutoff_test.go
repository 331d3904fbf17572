package federation_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/merkle"
	"referendum/sig"
)

// A reshuffle is a vote whose top office has replaced its first official, who had signed an amendment.
type reshuffle struct {
	*federationtest.Federation
	board  *federation.Board
	timely *federation.Amendment
	cutoff []byte
}

func newReshuffle() reshuffle {
	r := reshuffle{Federation: newAmendable()}
	m := r.Manifest
	r.timely, _ = r.Amendment(amendedServer, movedTo)
	must.Do(m.Amend(m.EncodeAmendments(r.timely)))
	r.board = federationtest.Succeed(m.FirstBoard(m.Top), 0, federationtest.Successor(0), r.Officials[m.Top][1:]...)
	r.cutoff = r.SignCutoff(m.Top, m.OfficialsCutoff(r.board, nil))
	return r
}

func TestNoServerTakesAnAmendmentThatAReplacedOfficialHasSigned(t *testing.T) {
	t.Parallel()
	r := newReshuffle()
	m, officials := r.Manifest, r.Officials[r.Manifest.Top]
	bySuccessor := request(r.Federation, 0)
	must.Do(errors.Join(bySuccessor.Sign(m, new(federationtest.Successor(0)), r.board), bySuccessor.Sign(m, &officials[1])))
	must.Do(errors.Join(m.AmendWithinLimit(r.cutoff), m.AmendWithinLimit(m.EncodeAmendments(bySuccessor))))
	later, _ := r.Amendment(bySuccessor.Server, "thief.invalid:7100")
	if err := m.AmendWithinLimit(m.EncodeAmendments(later)); !errors.Is(err, federation.ErrReplaced) {
		t.Errorf("a server answers %v", err)
	}
	if must.Do(m.Amend(m.EncodeAmendments(later))); m.Replica(later.Server) != bySuccessor.Replica {
		t.Error("the replaced key has signed an amendment that is in force")
	}
}

// The thieves also seat a rival of their own, and forge a cutoff that keeps nothing.
func TestOnlyTimelyAmendmentsAreInForceInWhateverOrderAllComes(t *testing.T) {
	t.Parallel()
	r := newReshuffle()
	m, officials := r.Manifest, r.Officials[r.Manifest.Top]
	late, key := r.Amendment(amendedServer, "thief.invalid:7100")
	rival := federationtest.Succeed(m.FirstBoard(m.Top), 0, federationtest.Successor(1), officials[:2]...)
	byRival := must.Get(federation.NewAmendment(m, &r.Secrets[0][1].Key, &key, "rival.invalid:7100", federationtest.Opens.Add(time.Hour)))
	must.Do(errors.Join(byRival.Sign(m, new(federationtest.Successor(1)), rival), byRival.Sign(m, &officials[1])))
	forged := r.SignCutoff(m.Top, m.Unamended().OfficialsCutoff(r.board, nil))
	lists := [][]byte{r.cutoff, forged, m.EncodeAmendments(r.timely), m.EncodeAmendments(late), m.EncodeAmendments(byRival)}
	random := rand.New(rand.NewPCG(1, 1))
	for range 60 {
		order, reader, server := random.Perm(len(lists)), m.Unamended(), m.Unamended()
		for _, i := range order {
			must.Do(reader.Amend(lists[i]))
			_ = server.AmendWithinLimit(lists[i])
		}
		_ = server.AmendWithinLimit(m.EncodeAmendments(reader.Amendments()...)) // as its next link does
		if reader.Replica(amendedServer) != r.timely.Replica || server.Replica(amendedServer) != r.timely.Replica {
			t.Fatalf("in the order %v another key is in force", order)
		}
	}
}

func TestASecondReplacementKeepsNothingThatTheFirstCutOff(t *testing.T) {
	t.Parallel()
	r := newReshuffle()
	m := r.Manifest
	first := m.OfficialsCutoff(r.board, nil)
	late, _ := r.Amendment(amendedServer, "thief.invalid:7100")
	must.Do(m.Amend(m.EncodeAmendments(late)))
	next := federationtest.Succeed(r.board, 2, federationtest.Successor(1), r.Officials[m.Top][1:]...)
	if must.Do(m.Amend(r.SignCutoff(m.Top, m.OfficialsCutoff(next, first)))); m.Replica(amendedServer) != r.timely.Replica {
		t.Error("the late amendment is in force")
	}
}

// One request is signed twice, and only one copy by the official who is replaced.
func TestAnAmendmentStaysInForceIfAnyOfItsCopiesDoes(t *testing.T) {
	t.Parallel()
	r := newReshuffle()
	m, officials := r.Manifest, r.Officials[r.Manifest.Top]
	byReplaced, bySeated := request(r.Federation, 0), request(r.Federation, 0)
	r.SignAmendment(byReplaced)
	must.Do(errors.Join(bySeated.Sign(m, &officials[1]), bySeated.Sign(m, &officials[2]), m.Amend(m.EncodeAmendments(bySeated))))
	for name, lists := range map[string][][]byte{
		"before": {r.SignCutoff(m.Top, m.OfficialsCutoff(r.board, nil))},
		"after":  {r.cutoff, m.EncodeAmendments(bySeated)},
	} {
		server := m.Unamended()
		for _, list := range append([][]byte{m.EncodeAmendments(byReplaced)}, lists...) {
			must.Do(server.AmendWithinLimit(list))
		}
		if server.Replica(bySeated.Server) != bySeated.Replica {
			t.Errorf("with the good copy %s the replacement, the old key is back", name)
		}
	}
}

func TestAVoterGetsTheCutoffOfEachHelpersParent(t *testing.T) {
	t.Parallel()
	f := federationtest.New(federationtest.Tree(1, 3, 1, 3))
	m, town := f.Manifest, f.Office("O-0-0-0")
	for _, helper := range m.Offices[town].Relays {
		parent := m.Offices[helper.Office].Parent
		if !m.Offices[helper.Office].Municipal() {
			continue
		}
		board := federationtest.Succeed(m.FirstBoard(parent), 0, federationtest.Successor(0), f.Officials[parent][1:]...)
		late, _ := f.Amendment(helper, movedTo)
		office := m.Unamended()
		must.Do(errors.Join(office.Amend(m.EncodeAmendments(late)), office.Amend(f.SignCutoff(parent, m.OfficialsCutoff(board, nil)))))
		part := must.Get(federation.ParsePart(must.Get(m.Parts()).Encode(town), m.Hash)).Manifest
		for name, voter := range map[string]*federation.Manifest{"the whole manifest": m.Unamended(), "a part": part} {
			if err := voter.Amend(m.EncodeAmendments(office.AmendmentsFor(town)...)); err != nil || voter.Replica(helper) == late.Replica {
				t.Errorf("with %s, a voter takes the void key of %s: %v", name, m.ReplicaName(helper), err)
			}
		}
	}
}

func TestReplacedKeysSealNothingMore(t *testing.T) {
	t.Parallel()
	f := newAmendable()
	m := f.Manifest
	var keys []sig.PrivateKey
	for replica := range 2 {
		a, key := f.Amendment(federation.ReplicaID{Replica: replica}, movedTo)
		must.Do(m.Amend(m.EncodeAmendments(a)))
		keys = append(keys, key)
	}
	cutoffOf := func(seal string) *federation.Cutoff {
		return m.SealsCutoff(0, []merkle.Hash{sha256.Sum256([]byte(seal))})
	}
	if must.Do(m.Amend(f.SignCutoff(0, cutoffOf("the thief's")))); !m.NeedsSealsCutoff(0) {
		t.Error("replaced keys speak for themselves")
	}
	must.Do(m.AmendWithinLimit(f.SignCutoff(0, cutoffOf("earlier"), keys...)))
	later := f.Majority(0, "seal", []byte("later"))
	later.Signatures[1] = f.Signer(0, 2).Statement("seal", later.Body).Signatures[0]
	if err := errors.Join(m.CheckSeal("seal", f.Majority(0, "seal", []byte("earlier")), nil), m.CheckSeal("seal", later, nil)); err != nil {
		t.Error(err)
	}
	if m.CheckSeal("seal", f.Majority(0, "seal", []byte("the thief's")), nil) == nil {
		t.Error("the thief's seal passes")
	}
}

func TestAServerTakesASecondCutoffThatKeepsMoreSeals(t *testing.T) {
	t.Parallel()
	f := newAmendable()
	m := f.Manifest
	for _, seals := range [][]merkle.Hash{nil, {{1}}} {
		must.Do(m.AmendWithinLimit(f.SignCutoff(0, m.SealsCutoff(0, seals))))
	}
	if len(m.Amendments()) != 2 {
		t.Errorf("it has learned %d", len(m.Amendments()))
	}
}

func TestCutoffsFloodNobodyAndCrowdOutNoAmendment(t *testing.T) {
	t.Parallel()
	f := newAmendable()
	m := f.Manifest
	for i := range 20 {
		must.Do(m.AmendWithinLimit(f.SignCutoff(0, m.SealsCutoff(0, []merkle.Hash{sha256.Sum256(fmt.Append(nil, i))}))))
	}
	a, _ := f.Amendment(amendedServer, movedTo)
	if must.Do(m.AmendWithinLimit(m.EncodeAmendments(a))); len(m.Amendments()) != 2 {
		t.Errorf("it has learned %d", len(m.Amendments()))
	}
}

func FuzzCutoff(f *testing.F) {
	r := newReshuffle()
	f.Add(r.cutoff)
	f.Fuzz(func(t *testing.T, list []byte) {
		m := r.Manifest.Unamended()
		if parsed, err := m.ParseAmendments(list); err == nil && !bytes.Equal(m.EncodeAmendments(parsed...), list) {
			t.Error("a list has two encodings")
		}
		if _ = m.Amend(list); m.Amend(r.cutoff) != nil || len(m.Amendments()) != 1 {
			t.Errorf("nobody has signed %+v", m.Amendments())
		}
	})
}
