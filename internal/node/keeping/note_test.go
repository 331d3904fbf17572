package keeping

import (
	"slices"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/node/chain"
	"referendum/internal/node/disklog"
	"referendum/sig"
	"referendum/wire"
)

var (
	town    = federationtest.New(federationtest.Flat(40))
	checker = Checker{Manifest: town.Manifest, Memo: sig.NewMemo(16)}
)

func at(term, index uint64) disklog.Position { return disklog.Position{Term: term, Index: index} }

// headAt returns a head with a made-up hash, or a claim.
func headAt(term, index uint64) chain.Head {
	return chain.Head{Position: at(term, index), Hash: sig.Digest{byte(index)}}
}

// signedNote returns a note that replicas 0 and 1 have signed.
func signedNote(p chain.Head, incarnation uint64) Note {
	n := Note{Head: p, Incarnation: incarnation, Signers: 2}
	for replica := range n.Signers {
		n.Acks[replica] = SignAck(town.Signer(0, replica), p, incarnation)
	}
	return n
}

func TestTermBelongsToTheFirstProcessThatClaimsIt(t *testing.T) {
	first, entry := signedNote(headAt(2, 0), 1), signedNote(headAt(2, 7), 1)
	m := Memory{}.with(first, false).with(entry, false)
	for name, n := range map[string]Note{
		"another's claim":  signedNote(headAt(2, 0), 2),
		"another's entry":  signedNote(headAt(2, 9), 2),
		"an earlier term":  signedNote(headAt(1, 9), 1),
		"an earlier entry": signedNote(headAt(2, 6), 1),
	} {
		if got, err := m.Accept(checker, n, false); err != nil || got != (Memory{Known: true, Claim: first, Reached: entry}) {
			t.Errorf("%s leaves %+v, %v", name, got, err)
		}
	}
	if m.HeldFor(1) != at(2, 7) || m.HasRival(2, 1) {
		t.Error("the term's owner is not told that its entry is held")
	}
	if m.HeldFor(2) != at(0, 0) || !m.HasRival(2, 2) {
		t.Error("another process takes the owner's notes for its own")
	}
}

func TestOnlyTheOwnerOfATermMakesItAFence(t *testing.T) {
	m := Memory{}.with(signedNote(headAt(2, 0), 1), false)
	if m = m.with(signedNote(headAt(2, 0), 2), true); m.Fence != 0 {
		t.Error("a rival has made a fence")
	}
	if m = m.with(signedNote(headAt(2, 0), 1), true).with(signedNote(headAt(3, 0), 2), false); m.Fence != 2 {
		t.Errorf("after a later claim, the fence is at %d", m.Fence)
	}
}

func TestKeeperTakesNoForgedNoteFromALeaderOrAPeer(t *testing.T) {
	sound := signedNote(headAt(2, 7), 1)
	forged := sound
	forged.Term++
	for n, want := range map[Note]Memory{sound: {Known: true, Claim: sound, Reached: sound}, forged: {}} {
		if got, err := (Memory{}).Accept(checker, n, false); got != want || (err == nil) != want.Known {
			t.Errorf("told term %d, it has %+v, %v", n.Term, got, err)
		}
		if got, err := (Memory{}).Merge(checker, Memory{Known: true, Claim: n, Reached: n}); got != want || (err == nil) != want.Known {
			t.Errorf("copying term %d, it has %+v, %v", n.Term, got, err)
		}
	}
}

func TestNoteNeedsAMajoritysSignatures(t *testing.T) {
	signed := func(replica int, index uint64) SignedAck {
		return SignAck(town.Signer(0, replica), headAt(2, index), 1)
	}
	forged := signed(0, 7)
	forged.Replica = 1
	for name, c := range map[string]struct {
		acks  []SignedAck
		sound bool
	}{
		"a majority":         {[]SignedAck{signed(0, 7), signed(2, 7)}, true},
		"a later entry":      {[]SignedAck{signed(0, 7), signed(2, 9)}, false},
		"one replica":        {[]SignedAck{signed(0, 7)}, false},
		"one replica twice":  {[]SignedAck{signed(0, 7), signed(0, 8)}, false},
		"an earlier entry":   {[]SignedAck{signed(0, 7), signed(1, 6)}, false},
		"in another's stead": {[]SignedAck{signed(0, 7), forged}, false},
	} {
		n := Note{Head: headAt(2, 7), Incarnation: 1, Signers: len(c.acks)}
		copy(n.Acks[:], c.acks)
		in := wire.NewReader(n.Append(nil))
		n = ReadNote(in)
		if sound := in.Done() == nil && checker.CheckRemembered(n) == nil; sound != c.sound {
			t.Errorf("%s: sound is %v", name, sound)
		}
	}
}

// loneMemory returns a memory as release 0.6.0 stored it, whose notes one replica has signed.
func loneMemory(f *federationtest.Federation) Memory {
	body := ackBody(chain.Head{Position: at(2, 7)}, 5)
	signature := f.Signer(0, 1).Sign("witness note", body)
	stored := slices.Concat(body, []byte{1}, signature[:])
	return ReadMemory(wire.NewReader(slices.Concat([]byte{1}, stored, stored)))
}

func TestMemoryOfVersion1IsBelievedButNotTaken(t *testing.T) {
	spec := federationtest.Flat(40)
	spec.Version = federation.MixVersion
	earlier := federationtest.New(spec)
	checker, old := Checker{Manifest: earlier.Manifest}, loneMemory(earlier)
	in := wire.NewReader(old.Append(nil))
	m := ReadMemory(in)
	if in.Done() != nil || m != old || !m.Known || m.Reached.Position != at(2, 7) || checker.CheckRemembered(m.Reached) != nil {
		t.Errorf("read as %+v", m)
	}
	if _, err := (Memory{}).Accept(checker, m.Reached, false); err == nil {
		t.Error("a keeper takes one replica's note")
	}
}

// Otherwise one replica and one keeper could give that keeper's honest peers a note of any term.
func TestOneReplicasNoteCountsInNoVoteOfALaterRelease(t *testing.T) {
	if merged, err := (Memory{}).Merge(checker, loneMemory(town)); err == nil || merged != (Memory{}) {
		t.Errorf("a keeper has copied %+v from its peer: %v", merged, err)
	}
}

func FuzzMemory(f *testing.F) {
	f.Add(Memory{}.with(signedNote(headAt(2, 7), 1), true).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		in := wire.NewReader(data)
		m := ReadMemory(in)
		if in.Done() == nil && ReadMemory(wire.NewReader(m.Append(nil))) != m {
			t.Errorf("%+v changes when it is stored", m)
		}
	})
}
