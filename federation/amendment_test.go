package federation_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/sig"
)

const movedTo = "moved.invalid:7100"

var amendedServer = federation.ReplicaID{Office: 0, Replica: 1}

func newAmendable() *federationtest.Federation {
	return federationtest.New(federationtest.Flat(30, 30))
}

func TestAServerHasOneKeyInForceAndOneVoice(t *testing.T) {
	t.Parallel()
	f := newAmendable()
	m, before := f.Manifest, f.Majority(0, "test", nil)
	news, scope := m.NextAmendment(), m.MemoScope()
	a, key := f.Amendment(amendedServer, movedTo)
	after := federation.NewSigner(m, amendedServer, key).Statement("test", nil)
	if m.CheckSigned("test", after, nil) == nil {
		t.Error("a new key counts without its amendment")
	}
	must.Do(m.Amend(m.EncodeAmendments(a)))
	<-news
	if err := errors.Join(m.CheckMajority("test", before, nil), m.CheckSigned("test", after, nil), m.CheckFresh("test", after, nil)); err != nil {
		t.Error(err)
	}
	if m.CheckFresh("test", before, nil) == nil {
		t.Error("a replaced key signs what is fresh")
	}
	if after.Signatures = append(after.Signatures, before.Signatures[1]); m.CheckMajority("test", after, nil) == nil {
		t.Error("the two keys of one replica are a majority")
	}
	_, oldLinks := m.ServerWithKey(f.Secrets[0][1].Key.Public())
	if id, links := m.ServerWithKey(key.Public()); oldLinks || !links || id != amendedServer || m.Replica(id).Address != movedTo {
		t.Errorf("%v is at %+v, and its old key links: %t", id, m.Replica(amendedServer), oldLinks)
	}
	if m.MemoScope() == scope || m.MemoScope() == m.InForce().MemoScope() || !bytes.Equal(m.Encode(), f.Frozen) {
		t.Error("an amendment must change what checks depend on, and nothing that was frozen")
	}
}

func TestAmendmentsMayComeInAnyOrder(t *testing.T) {
	t.Parallel()
	f := newAmendable()
	m := f.Manifest
	for range federation.MaxServerAmendments {
		a, _ := f.Amendment(amendedServer, movedTo)
		if must.Do(m.AmendWithinLimit(m.EncodeAmendments(a, a))); m.Replica(amendedServer) != a.Replica {
			t.Fatal("the latest amendment is not in force, although the clock stands still")
		}
	}
	other := m.Unamended()
	for _, a := range slices.Backward(m.Amendments()) {
		if must.Do(other.Amend(m.EncodeAmendments(a))); other.Replica(amendedServer) != m.Replica(amendedServer) {
			t.Fatal("an earlier key has come back")
		}
	}
	if other.AmendmentsDigest() != m.AmendmentsDigest() {
		t.Error("the same amendments have two digests")
	}
	f.Manifest = m.Unamended()
	oneMore, _ := f.Amendment(amendedServer, "elsewhere.invalid:1")
	if m.AmendWithinLimit(m.EncodeAmendments(oneMore)) == nil || m.Knows(oneMore) {
		t.Error("a server was amended beyond the limit")
	}
	if must.Do(m.Amend(m.EncodeAmendments(oneMore))); !m.Knows(oneMore) {
		t.Error("a reader refuses an amendment that some office may have logged")
	}
}

func TestAnAmendmentTakesItsServerAndTwoOfficials(t *testing.T) {
	t.Parallel()
	f := newAmendable()
	m, frozen, next := f.Manifest, f.Secrets[0][1].Key, sig.NewKey([32]byte{1})
	if _, err := federation.NewAmendment(m, &next, &next, movedTo, federationtest.Opens); err == nil {
		t.Error("a stranger has made a request")
	}
	if _, err := federation.NewAmendment(m, &frozen, &frozen, movedTo, federationtest.Opens); err == nil {
		t.Error("a key of the manifest can come back")
	}
	a := must.Get(federation.NewAmendment(m, &frozen, &next, movedTo, federationtest.Opens))
	for range 2 {
		must.Do(a.Sign(m, &f.Officials[m.Top][0]))
	}
	if a.Sign(m, &next) == nil || !errors.Is(m.Amend(m.EncodeAmendments(a)), federation.ErrNotSigned) {
		t.Error("one official is enough")
	}
	must.Do(a.Sign(m, &f.Officials[m.Top][2]))
	list := m.EncodeAmendments(a)
	for i := range list {
		altered := slices.Clone(list)
		if altered[i] ^= 1; m.Amend(altered) == nil || len(m.Amendments()) > 0 {
			t.Fatalf("byte %d can change unnoticed", i)
		}
	}
	must.Do(m.Amend(list))
}

// request returns an amendment of an office's first replica that no official has signed.
func request(f *federationtest.Federation, office int) *federation.Amendment {
	next := sig.NewKey([32]byte{1})
	return must.Get(federation.NewAmendment(f.Manifest, &f.Secrets[office][0].Key, &next, movedTo, federationtest.Opens))
}

func TestASuccessorSignsAnAmendment(t *testing.T) {
	t.Parallel()
	f := newAmendable()
	m, officials, successor := f.Manifest, f.Officials[f.Manifest.Top], federationtest.Successor(0)
	board := federationtest.Succeed(m.FirstBoard(m.Top), 0, successor, officials[1:]...)
	for office, inTurn := range map[int][]sig.PrivateKey{0: {successor, officials[1]}, m.Top: {officials[1], successor}} {
		a := request(f, office)
		if a.Sign(m, &successor) == nil {
			t.Error("a successor signs without a board")
		}
		for _, key := range inTurn {
			must.Do(a.Sign(m, &key, board))
		}
		list := m.EncodeAmendments(a)
		for i := len(list) - len(board.Encode()); i < len(list); i++ {
			altered := slices.Clone(list)
			if altered[i] ^= 1; m.Amend(altered) == nil {
				t.Fatalf("byte %d can change unnoticed", i)
			}
		}
		if must.Do(m.Amend(list)); !m.Knows(a) {
			t.Errorf("the amendment of office %d does not count", office)
		}
	}
	for _, oneSeat := range [][]sig.PrivateKey{{officials[0], successor}, {successor, officials[0]}} {
		a := request(f, 1)
		if must.Do(a.Sign(m, &oneSeat[0], board)); a.Sign(m, &oneSeat[1], board) == nil {
			t.Error("one seat has two voices")
		}
	}
}

// Each town's parent has two officials, and the office above it has backed the replacement of one.
func TestAPartChecksTheAmendmentsOfBackedSuccessors(t *testing.T) {
	t.Parallel()
	spec := federationtest.Tree(3, 2, 2, 2)
	for i := range spec.Offices {
		spec.Offices[i].Officials = 2
	}
	f := federationtest.New(spec)
	m, successor := f.Manifest, federationtest.Successor(0)
	var towns []int
	for office := range m.Offices {
		if !m.Offices[office].Municipal() {
			continue
		}
		above, a := m.Ancestors(office), request(f, office)
		stayer, backers := f.Officials[above[0]][1], f.Officials[above[1]]
		board := federationtest.Succeed(m.FirstBoard(above[0]), 0, successor, stayer, backers[0], backers[1])
		if request(f, m.Top).Sign(m, &successor, board) == nil {
			t.Error("a successor signs for another office")
		}
		must.Do(errors.Join(a.Sign(m, &stayer), a.Sign(m, &successor, board)))
		must.Do(m.Amend(m.EncodeAmendments(a)))
		towns = append(towns, office)
	}
	parts := must.Get(m.Parts())
	for _, town := range towns {
		part := must.Get(federation.ParsePart(parts.Encode(town), m.Hash)).Manifest
		err := part.Amend(m.EncodeAmendments(m.Amendments()...))
		if lacking := slices.DeleteFunc(m.AmendmentsFor(town), part.Knows); err != nil || len(lacking) > 0 {
			t.Errorf("the part of office %d lacks %d: %v", town, len(lacking), err)
		}
	}
}

// An office pads each of its amendments with a long board.
func TestAnOfficesAmendmentsAreLimitedInSizeToo(t *testing.T) {
	t.Parallel()
	spec := federationtest.Flat(30, 30)
	spec.Replicas = 5
	f := federationtest.New(spec)
	m, officials := f.Manifest, f.Officials[f.Manifest.Top]
	board, successor := m.FirstBoard(m.Top), officials[0]
	for i := range federation.MaxSuccessions {
		next := federationtest.Successor(i)
		board, successor = federationtest.Succeed(board, 0, next, successor, officials[1], officials[2]), next
	}
	var flood []*federation.Amendment
	for i := range 70 {
		a := must.Get(federation.NewAmendment(m, &f.Secrets[0][i%5].Key, &successor, fmt.Sprint("moved.invalid:", 1+i), federationtest.Opens))
		must.Do(errors.Join(a.Sign(m, &officials[1]), a.Sign(m, &successor, board)))
		flood = append(flood, a)
	}
	for some := range slices.Chunk(flood, 40) {
		must.Do(m.AmendFrom(0, m.EncodeAmendments(some...)))
	}
	last := m.EncodeAmendments(flood[len(flood)-1])
	if size := len(m.EncodeAmendments(m.Amendments()...)); size > 256<<10+federation.MaxAmendmentBytes || m.AmendWithinLimit(last) == nil {
		t.Errorf("it has taken %d bytes, or takes more", size)
	}
	if must.Do(m.AmendFrom(1, last)); !m.Knows(flood[len(flood)-1]) {
		t.Error("a reader refuses an amendment that another office may have logged")
	}
}

func TestTheLargestAmendmentFitsItsLimit(t *testing.T) {
	t.Parallel()
	f := newAmendable()
	a, _ := f.Amendment(amendedServer, string(bytes.Repeat([]byte("a"), 253))+":65535")
	if size := len(f.Manifest.EncodeAmendments(a)); size+federation.MaxBoardBytes > federation.MaxAmendmentBytes {
		t.Errorf("it has %d bytes", size)
	}
}

func TestAPartLearnsTheAmendmentsThatItsVotersNeed(t *testing.T) {
	t.Parallel()
	f := federationtest.New(federationtest.Tree(1, 3, 4))
	m := f.Manifest
	for office := range m.Offices {
		a, _ := f.Amendment(federation.ReplicaID{Office: office}, movedTo)
		must.Do(m.Amend(m.EncodeAmendments(a)))
	}
	town := len(m.Offices) - 1
	part := must.Get(federation.ParsePart(must.Get(m.Parts()).Encode(town), m.Hash)).Manifest
	must.Do(part.Amend(m.EncodeAmendments(m.Amendments()...)))
	needed := m.AmendmentsFor(town)
	if lacking := slices.DeleteFunc(slices.Clone(needed), part.Knows); len(lacking) > 0 || len(needed) < 5 || len(needed) == len(m.Offices) {
		t.Errorf("it lacks %d of the %d that it needs, of %d", len(lacking), len(needed), len(m.Offices))
	}
}

func FuzzAmend(f *testing.F) {
	vote := newAmendable()
	a, _ := vote.Amendment(amendedServer, movedTo)
	f.Add(vote.Manifest.EncodeAmendments())
	f.Add(vote.Manifest.EncodeAmendments(a, a))
	f.Fuzz(func(t *testing.T, list []byte) {
		m := vote.Manifest.Unamended()
		if parsed, err := m.ParseAmendments(list); err == nil && !bytes.Equal(m.EncodeAmendments(parsed...), list) {
			t.Error("a list has two encodings")
		}
		_ = m.Amend(list)
		if learned := m.Amendments(); len(learned) > 1 || len(learned) == 1 && !m.Knows(a) {
			t.Errorf("nobody has signed %+v", learned)
		}
	})
}
