package voter_test

import (
	"context"
	"errors"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/protocol"
	"referendum/voter"
)

// A reply is what one replica says to an enquiry. The zero value is silence.
type reply struct {
	clock time.Time
	phase api.Phase
	voted []string

	closes time.Time
}

type replies [3]reply

func (r replies) Dial(ctx context.Context, to federation.ReplicaID, _ []byte) (voter.Conn, error) {
	said := r[to.Replica]
	if said.phase == "" {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	config, _ := residents()
	b := protocol.Briefing{
		Manifest: config.Manifest.Hash, Clock: said.clock, Leader: 1, OnRoll: true,
		Voted: federation.Lanes(len(said.voted)), Closes: []time.Time{said.closes},
	}
	if said.phase == api.Open {
		b.Open = 1
	}
	conn := newPipe()
	conn.frames <- b.Frame()
	return conn, nil
}

func residents() (ann, bob voter.Config) {
	f := federationtest.New(federationtest.Flat(2, 1))
	return must.Get(voter.NewConfig(f.Manifest, f.Credentials[0][0])), must.Get(voter.NewConfig(f.Manifest, f.Credentials[0][1]))
}

func TestOnlyAMajorityTurnsAVoterAway(t *testing.T) {
	config, _ := residents()
	after := federationtest.Closes.Add(time.Second)
	var (
		open     = reply{clock: federationtest.Opens, phase: api.Open}
		used     = reply{clock: federationtest.Opens, phase: api.Open, voted: []string{"federal"}}
		extended = reply{clock: after, phase: api.Open, closes: after.Add(time.Hour)}
		serving  = reply{clock: after, phase: api.Open}
		closed   = reply{clock: after, phase: api.Sealed}
	)
	for name, c := range map[string]struct {
		replies
		hours          voter.Hours
		voted, unheard bool
	}{
		"one says that the code has voted": {replies: replies{used, open, open}, hours: voter.Open},
		"one says that voting has closed":  {replies: replies{closed, open, {}}, hours: voter.Open},
		"two say that the code has voted":  {replies: replies{used, used, {}}, hours: voter.Open, voted: true},
		"voting opens in a moment":         {replies: replies{{clock: federationtest.Opens.Add(-5 * time.Second), phase: api.Pending}}, hours: voter.Open},
		"the line is still being served":   {replies: replies{serving, serving, serving}, hours: voter.AfterLastCall},
		"voting was extended":              {replies: replies{extended, extended, {}}, hours: voter.Open},
		"two say that voting has closed":   {replies: replies{closed, {}, closed}, hours: voter.AfterClose},
		"only a bad word comes":            {replies: replies{used, {}, {}}, hours: voter.BeforeOpening, unheard: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			e, err := voter.Enquire(t.Context(), config, c.replies)
			if e.Hours[0] != c.hours || slices.Contains(e.Voted, 0) != c.voted || (err != nil) != c.unheard {
				t.Errorf("%s: got %+v, %v", name, e, err)
			}
		})
	}
}

// silentDoors are those that an office has added. Its replicas answer.
type silentDoors struct{ *federation.Manifest }

func (m silentDoors) Dial(ctx context.Context, to federation.ReplicaID, _ []byte) (voter.Conn, error) {
	if m.IsDoor(to) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	conn := newPipe()
	conn.frames <- (&protocol.Briefing{Manifest: m.Hash, Clock: federationtest.Opens, OnRoll: true, Voted: 1, Open: 1}).Frame()
	return conn, nil
}

func TestSilentAddedDoorsDoNotHideTheirOffice(t *testing.T) {
	spec := federationtest.Flat(2, 1)
	spec.Offices[slices.IndexFunc(spec.Offices, func(o federationtest.Office) bool { return o.Voters == 2 })].Doors = 2
	f := federationtest.New(spec)
	for range 20 { // each has its own order of the doors
		synctest.Test(t, func(t *testing.T) {
			e, err := voter.Enquire(t.Context(), must.Get(voter.NewConfig(f.Manifest, f.Credentials[0][0])), silentDoors{f.Manifest})
			if err != nil || len(e.Voted) != 1 {
				t.Fatalf("got %+v, %v", e, err)
			}
		})
	}
}

func TestChoicesAreRecalledOnlyByTheirVoter(t *testing.T) {
	ann, bob := residents()
	later := ann
	ann.Choices = voter.Choices{0: 1}
	saved := ann.EncodeChoices()
	if err := later.RecallChoices(saved); err != nil || !maps.Equal(later.Choices, ann.Choices) {
		t.Errorf("recalled %v, %v", later.Choices, err)
	}
	if err := bob.RecallChoices(saved); !errors.Is(err, voter.ErrWallet) || len(bob.Choices) > 0 {
		t.Errorf("another voter recalled %v, %v", bob.Choices, err)
	}
}

func FuzzKeptFiles(f *testing.F) {
	ann, _ := residents()
	ann.Choices[0] = 1
	f.Add(ann.EncodeChoices())
	f.Add(ann.LockReceipts([]byte("receipts")))
	f.Fuzz(func(t *testing.T, file []byte) {
		config := ann
		if config.RecallChoices(file) == nil {
			if _, err := voter.NewSession(config, nil); err != nil && !errors.Is(err, voter.ErrNoChoice) {
				t.Errorf("choices were recalled that cannot be voted: %v", err)
			}
		}
		if plain, err := config.UnlockReceipts(file); err == nil && string(plain) != "receipts" {
			t.Errorf("unlocked %q", plain)
		}
	})
}

func TestAHeldVoterHearsOfAnExtensionFromTheOffice(t *testing.T) {
	ann, _ := residents()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(federationtest.Closes) + time.Minute)
		extended := reply{clock: time.Now(), phase: api.Open, closes: time.Now().Add(time.Hour)}
		foyer := voter.NewFoyer(ann, replies{extended, extended, extended})
		defer foyer.Close()
		if e, err := foyer.Enquire(t.Context(), []voter.Result{{State: voter.Held}}); e.Hours[0] != voter.Open {
			t.Errorf("got %+v, %v", e, err)
		}
	})
}
