package voter_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/protocol"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/voter"
)

// brief answers the first frame of a session without keys, which must be an enquiry.
func brief(t *testing.T, s *voter.Session, effects []voter.Effect, b protocol.Briefing) []voter.Effect {
	t.Helper()
	dial := effects[slices.IndexFunc(effects, func(e voter.Effect) bool { return e.Action == voter.Dial })]
	if kind, body := protocol.Split(dial.Data); kind != protocol.KindEnquiry || !must.Get(protocol.ParseEnquiry(body)).WantsKeys {
		t.Fatalf("a voter without keys began with a frame of kind %d", kind)
	}
	b.Manifest = lanvale.Manifest.Hash
	return s.Frame(time.Millisecond, dial.Link, b.Frame())
}

func withoutKeys() *voter.Session {
	config := configOf(0)
	config.Keys, config.Choices[0] = nil, yes
	return must.Get(voter.NewSession(config, nil))
}

func TestAVoterJoinsOnlyWithKeysThatItHasVerified(t *testing.T) {
	sound := recordtest.KeySet(lanvale, home)
	changed := sound.Encode()
	changed[len(changed)/2] ^= 1
	for name, keys := range map[string][]byte{
		"sound":                 sound.Encode(),
		"none yet":              nil,
		"changed":               changed,
		"signed by one replica": lanvale.Signer(home, 0).Statement(record.PurposeKeySet, sound.Body()).Append(nil),
	} {
		s := withoutKeys()
		joins := slices.ContainsFunc(brief(t, s, s.Start(0), protocol.Briefing{Keys: keys}), func(e voter.Effect) bool {
			kind, _ := protocol.Split(e.Data)
			return e.Action == voter.Send && kind == protocol.KindJoin
		})
		if joins != (name == "sound") || s.Done() {
			t.Errorf("with keys that are %s, joining is %v and being done %v", name, joins, s.Done())
		}
	}
}

func TestAVoterGivesUpOnAnOfficeThatServesAnotherVote(t *testing.T) {
	s := withoutKeys()
	effects := s.Start(0)
	for heard := range 2 {
		if s.Done() {
			t.Fatalf("the word of %d replicas ended the visit", heard)
		}
		dial := effects[slices.IndexFunc(effects, func(e voter.Effect) bool { return e.Action == voter.Dial })]
		effects = s.Frame(time.Millisecond, dial.Link, (&protocol.Briefing{}).Frame())
	}
	if got := s.Results()[0]; !s.Done() || got.State != voter.NotSaved || !errors.Is(got.Err, api.ErrOtherVote) {
		t.Errorf("got %+v", got)
	}
}

func TestAVoterGivesUpOnAnOfficeThatClosedWithoutKeys(t *testing.T) {
	s := withoutKeys()
	closed := protocol.Briefing{Clock: federationtest.Closes, Closes: []time.Time{federationtest.Closes}}
	effects := s.Start(0)
	for replica := range 2 {
		if s.Done() {
			t.Fatalf("the word of %d replicas ended the ballot", replica)
		}
		effects = brief(t, s, effects, closed)
		join := slices.IndexFunc(effects, func(e voter.Effect) bool { return e.Action == voter.Send })
		if join < 0 || s.Done() {
			t.Fatalf("an unsigned briefing was taken for a refusal: %+v", s.Results())
		}
		if _, err := protocol.ParseJoin(effects[join].Data[1:]); err != nil {
			t.Fatalf("no door would read the join: %v", err)
		}
		s.Frame(time.Millisecond, effects[join].Link, protocol.Ticket{}.Frame())
		effects = s.Frame(time.Millisecond, effects[join].Link, protocol.Refusal{Code: protocol.HardStop}.Frame(lanvale.Signer(home, replica)))
	}
	if refusal, _ := errors.AsType[protocol.Refusal](s.Results()[0].Err); s.Results()[0].Notice != voter.NoticeUnconfirmed || refusal.Code != protocol.HardStop {
		t.Errorf("got %+v", s.Results())
	}
}

func TestAVoterGivesUpOnServersWithTheKeysOfAnotherVote(t *testing.T) {
	s := withoutKeys()
	effects := s.Start(0)
	for range 2 {
		dial := effects[slices.IndexFunc(effects, func(e voter.Effect) bool { return e.Action == voter.Dial })]
		effects = s.Closed(time.Millisecond, dial.Link, api.ErrOtherVote)
	}
	if got := s.Results()[0]; !s.Done() || !errors.Is(got.Err, api.ErrOtherVote) {
		t.Errorf("got %+v", got)
	}
}
