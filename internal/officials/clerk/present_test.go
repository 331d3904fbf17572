package clerk

import (
	"slices"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	"referendum/sig"
)

func TestThoseWhoWereKeptOutAreListedBeforeTheSeal(t *testing.T) {
	f := federationtest.New(federationtest.Flat(3))
	m, n := f.Manifest, publictest.Start(t, f)
	var residents []Row
	for place := range 3 {
		residents = append(residents, Row{Key: f.Rolls[0].Key(place)})
	}
	notice := record.SignKeptOut(m, 0, new(f.Credentials[0][1].Key()), m.Offices[0].LanesOf(0))
	forged := notice
	forged.Credential = residents[2].Key
	n.Offices[0].Change(func() {
		n.Offices[0].Referenda[0].KeptOut = []record.KeptOut{notice, forged}
		n.Offices[0].Tokens = map[sig.PublicKey][]int{residents[0].Key: nil, residents[1].Key: nil, residents[2].Key: nil}
	})
	want := []Part{NotVoted, KeptOut, NotVoted}
	if got, err := PresentParts(t.Context(), n.Client(), 0, 0, residents, 10*time.Second); !slices.Equal(got, want) {
		t.Errorf("got %v and %v, want %v", got, err, want)
	}
}
