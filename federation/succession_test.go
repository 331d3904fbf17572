package federation_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"referendum/federation"
	ft "referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/sig"
	"referendum/wire"
)

// The offices of newBoards. The town has three officials, and the village two.
const town, village, province = 0, 1, 2

func newBoards() *ft.Federation {
	spec := ft.Flat(40, 40)
	spec.Offices[town].Officials, spec.Offices[village].Officials = 3, 2
	return ft.New(spec)
}

// A seated key signs under a seat's number, whether or not that is its own.
type seated struct {
	seat int
	key  sig.PrivateKey
}

// A forgery is a succession as a program without any checks would write it.
type forgery struct {
	old          sig.PrivateKey
	successor    seated
	own, backing []seated
}

func forgeBoard(m *federation.Manifest, office int, successions ...forgery) []byte {
	b := wire.AppendU32(wire.AppendU32([]byte{1}, office), len(successions))
	for number, s := range successions {
		old, successor := s.old.Public(), s.successor.key.Public()
		digest := sig.Hash(m.Hash, "succession", slices.Concat(wire.AppendU8(wire.AppendU32(nil, office), number), old[:], successor[:]))
		sign := func(b []byte, by seated) []byte {
			signature := by.key.Sign(digest)
			return append(wire.AppendU8(b, by.seat), signature[:]...)
		}
		b = append(wire.AppendU8(b, s.successor.seat), successor[:]...)
		b = wire.AppendBytes(wire.AppendList(wire.AppendList(b, s.own, sign), s.backing, sign), nil)
	}
	return b
}

func TestWhoCanReplaceAnOfficial(t *testing.T) {
	t.Parallel()
	f := newBoards()
	seats := func(office int) (all []seated) {
		for seat, key := range f.Officials[office] {
			all = append(all, seated{seat, key})
		}
		return all
	}
	three, two, above := seats(town), seats(village), seats(province)
	deputy, second := seated{0, ft.Successor(0)}, seated{1, ft.Successor(1)}
	first := forgery{three[0].key, deputy, three[1:], nil}
	for name, c := range map[string]struct {
		office      int
		successions []forgery
		holds       bool
	}{
		"two who stay":                    {town, []forgery{first}, true},
		"the one who leaves, and another": {village, []forgery{{two[0].key, deputy, two, nil}}, true},
		"a successor and another":         {town, []forgery{first, {three[1].key, second, []seated{deputy, three[2]}, nil}}, true},
		"the one who stays, with backers": {village, []forgery{{two[0].key, deputy, two[1:], above[:2]}}, true},

		"one alone":                        {town, []forgery{{three[0].key, deputy, three[2:], nil}}, false},
		"one twice":                        {town, []forgery{{three[0].key, deputy, []seated{three[1], three[1]}, nil}}, false},
		"the old key and another":          {town, []forgery{first, {three[1].key, second, []seated{three[0], three[2]}, nil}}, false},
		"the old key and the new":          {town, []forgery{first, {three[1].key, second, []seated{three[0], deputy}, nil}}, false},
		"the old key comes back":           {town, []forgery{first, {deputy.key, three[0], three[1:], nil}}, false},
		"one takes a second seat":          {town, []forgery{{three[0].key, seated{0, three[1].key}, three[1:], nil}}, false},
		"the parent alone":                 {village, []forgery{{two[0].key, deputy, nil, above}}, false},
		"one backer":                       {village, []forgery{{two[0].key, deputy, two[1:], above[:1]}}, false},
		"the one who leaves, with backers": {village, []forgery{{two[0].key, deputy, two[:1], above[:2]}}, false},
		"a backer takes the seat":          {village, []forgery{{two[0].key, seated{0, above[2].key}, two[1:], above[:2]}}, false},
		"backers where there are three":    {town, []forgery{{three[0].key, deputy, three[2:], above[:2]}}, false},
		"backers of another office":        {village, []forgery{{two[0].key, deputy, two[1:], three[:2]}}, false},
	} {
		if _, err := f.Manifest.OpenBoard(forgeBoard(f.Manifest, c.office, c.successions...)); (err == nil) != c.holds {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheOrganiserBacksTheTopOffice(t *testing.T) {
	t.Parallel()
	f := newBoards()
	f.Draft.Offices[province].Officials = f.Draft.Offices[province].Officials[:2]
	m := must.Get(federation.ParseManifest(must.Get(f.Draft.Freeze(f.Organiser))))
	must.Get(m.OpenBoard(ft.Succeed(m.FirstBoard(province), 0, ft.Successor(0), f.Officials[province][1], f.Organiser).Encode()))
	alone := forgery{f.Officials[province][0], seated{0, ft.Successor(0)}, nil, []seated{{0, f.Organiser}}}
	if _, err := m.OpenBoard(forgeBoard(m, province, alone)); err == nil {
		t.Error("the organiser alone has replaced an official")
	}
}

// backedBySuccessor returns a board of the province, and one of the village that its new official has backed.
func backedBySuccessor(f *ft.Federation) (above, backed *federation.Board) {
	above = ft.Succeed(f.Manifest.FirstBoard(province), 0, ft.Successor(0), f.Officials[province][1:]...)
	first, successor := f.Manifest.FirstBoard(village), ft.Successor(1)
	s := must.Get(first.Draft(first.Keys[0], successor.Public()))
	for _, key := range []sig.PrivateKey{f.Officials[province][1], f.Officials[village][1], ft.Successor(0)} {
		must.Do(first.Sign(&s, &key, above))
		s = must.Get(first.OpenDraft(s.Encode()))
	}
	return above, must.Get(first.After(s))
}

func TestAReplacedOfficialBacksNobody(t *testing.T) {
	t.Parallel()
	f := newBoards()
	above, backed := backedBySuccessor(f)
	must.Do(backed.CheckBackers(above))
	byOldKey := ft.Succeed(f.Manifest.FirstBoard(village), 0, ft.Successor(1), f.Officials[village][1], f.Officials[province][0], f.Officials[province][1])
	if err := byOldKey.CheckBackers(above); !errors.Is(err, federation.ErrReplaced) {
		t.Errorf("the old key's backing gives %v", err)
	}
	if err := backed.CheckBackers(f.Manifest.FirstBoard(province)); !errors.Is(err, federation.ErrUnheardOf) {
		t.Errorf("a backer whose seat was never logged gives %v", err)
	}
}

func FuzzBoard(f *testing.F) {
	vote := newBoards()
	above, backed := backedBySuccessor(vote)
	f.Add(above.Encode())
	f.Add(backed.Encode())
	f.Add(backed.Successions[0].Encode())
	f.Add(vote.Majority(village, federation.PurposeBoard, backed.Encode()).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if b, err := vote.Manifest.OpenBoard(data); err == nil && (!bytes.Equal(b.Encode(), data) || !above.Follows(b) && !backed.Follows(b)) {
			t.Errorf("%x opens as a board that nobody signed", data)
		}
		if b, err := vote.Manifest.ParseLoggedBoard(data, nil); err == nil && !backed.Follows(b.Board) {
			t.Errorf("%x opens as a board that was never logged", data)
		}
		if s, err := vote.Manifest.FirstBoard(village).OpenDraft(data); err == nil && !bytes.Equal(s.Encode(), data) {
			t.Errorf("%x is a second form of a draft", data)
		}
	})
}

// A voter's part of the manifest may lack the parent of such an office, and must judge its board as the whole does.
func TestAnOfficeOfThreeCarriesNoBoardOfBackers(t *testing.T) {
	t.Parallel()
	f := newBoards()
	own := ft.Succeed(f.Manifest.FirstBoard(town), 0, ft.Successor(0), f.Officials[town][1:]...).Encode()
	above := ft.Succeed(f.Manifest.FirstBoard(province), 0, ft.Successor(1), f.Officials[province][1:]...).Encode()
	withBackers := wire.AppendBytes(bytes.TrimSuffix(own, wire.AppendBytes(nil, nil)), above)
	if _, err := f.Manifest.OpenBoard(withBackers); err == nil {
		t.Error("it opens")
	}
}
