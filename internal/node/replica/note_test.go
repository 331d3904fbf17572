package replica

import (
	"slices"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/node/disklog"
	"referendum/wire"
)

func TestTermBelongsToTheFirstProcessThatClaimsIt(t *testing.T) {
	first, entry := note{Position: disklog.Position{Term: 2}, life: 1}, note{Position: disklog.Position{Term: 2, Index: 7}, life: 1}
	m := memory{}.with(first).with(entry)
	for name, n := range map[string]note{
		"another's claim":  {Position: disklog.Position{Term: 2}, life: 2},
		"another's entry":  {Position: disklog.Position{Term: 2, Index: 9}, life: 2},
		"an earlier term":  {Position: disklog.Position{Term: 1, Index: 9}, life: 1},
		"an earlier entry": {Position: disklog.Position{Term: 2, Index: 6}, life: 1},
	} {
		if got := m.with(n); got != (memory{known: true, claim: first, reached: entry}) {
			t.Errorf("%s leaves %+v", name, got)
		}
	}
}

func TestNoteNeedsAMajoritysWords(t *testing.T) {
	f, at := federationtest.New(federationtest.Flat(40)), disklog.Position{Term: 2, Index: 7}
	signed := func(replica int, index uint64) word {
		return word{replica, index, f.Signer(0, replica).Sign(purposeWord, wordBody(disklog.Position{Term: 2, Index: index}, 1))}
	}
	forged := signed(0, 7)
	forged.replica = 1
	for name, c := range map[string]struct {
		words []word
		sound bool
	}{
		"a majority":         {[]word{signed(0, 7), signed(2, 9)}, true},
		"one replica":        {[]word{signed(0, 7)}, false},
		"one replica twice":  {[]word{signed(0, 7), signed(0, 8)}, false},
		"an earlier entry":   {[]word{signed(0, 7), signed(1, 6)}, false},
		"in another's stead": {[]word{signed(0, 7), forged}, false},
	} {
		n := note{Position: at, life: 1, signers: len(c.words)}
		copy(n.words[:], c.words)
		in := wire.NewReader(n.append(nil))
		n = readNote(in)
		if sound := in.Done() == nil && n.checkRemembered(f.Manifest, 0) == nil; sound != c.sound {
			t.Errorf("%s: sound is %v", name, sound)
		}
	}
}

func TestMemoryOfVersion1IsBelievedButNotTaken(t *testing.T) {
	f, at := federationtest.New(federationtest.Flat(40)), disklog.Position{Term: 2, Index: 7}
	signature := f.Signer(0, 1).Sign("witness note", wordBody(at, 5))
	stored := slices.Concat(wordBody(at, 5), []byte{1}, signature[:])
	old := readMemory(wire.NewReader(slices.Concat([]byte{1}, stored, stored)))
	in := wire.NewReader(old.append(nil))
	m := readMemory(in)
	if in.Done() != nil || m != old || !m.known || m.reached.Position != at || m.reached.checkRemembered(f.Manifest, 0) != nil {
		t.Errorf("read as %+v", m)
	}
	if m.reached.check(f.Manifest, 0) == nil {
		t.Error("a witness would take one replica's note")
	}
}
