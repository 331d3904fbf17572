package voter_test

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/voter"
)

// A reply is what one replica says to an enquiry. The zero value is silence.
type reply struct {
	clock time.Time
	phase api.Phase
	voted []string

	closes, gathering time.Time
}

type replies [3]reply

func (r replies) Fetch(ctx context.Context, from federation.ReplicaID, path string) (int, []byte, error) {
	var answer any
	switch said := r[from.Replica]; {
	case said.phase == "":
		<-ctx.Done()
		return 0, nil, ctx.Err()
	case strings.Contains(path, api.VotedDir):
		answer = api.Voted{Referenda: said.voted}
	default:
		answer = api.Status{
			Clock: said.clock, Leader: 1, Queue: api.QueueStatus{Gathering: said.gathering},
			Referenda: []api.ReferendumStatus{{ID: "federal", Phase: said.phase, Closes: said.closes}},
		}
	}
	return 200, must.Get(json.Marshal(answer)), nil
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

func TestTheLeaderNamesTheGathering(t *testing.T) {
	config, _ := residents()
	follower := reply{clock: federationtest.Opens, phase: api.Open}
	leader := follower
	leader.gathering = federationtest.Opens.Add(time.Hour)
	if e, err := voter.Enquire(t.Context(), config, replies{follower, leader, follower}); err != nil || !e.Gathering.Equal(leader.gathering) {
		t.Errorf("got %+v, %v", e, err)
	}
	leader.clock = leader.gathering.Add(time.Second)
	if e, err := voter.Enquire(t.Context(), config, replies{follower, leader, follower}); err != nil || !e.Gathering.IsZero() {
		t.Errorf("while it is under way, got %+v, %v", e, err)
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
