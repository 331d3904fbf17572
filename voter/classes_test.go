package voter_test

import (
	"errors"
	"slices"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/voter"
)

func TestAVoterIsOfferedOnlyItsOwnQuestions(t *testing.T) {
	const federal, local, onlyLocal = 0, 1, 2
	spec := federationtest.WithClasses(3, 2, 1, 1)
	f := federationtest.New(spec)
	config := must.Get(voter.NewConfig(f.Manifest, f.Credentials[0][f.WithLanes(0, onlyLocal)[0]]))
	if hours := config.Timetable(federationtest.Opens).Hours; !slices.Equal(config.Referenda(), []int{local}) || len(hours) != 1 || hours[local] != voter.Open {
		t.Errorf("a foreign resident is offered %v, with the hours %v", config.Referenda(), hours)
	}
	if err := config.Choose("federal", "yes"); !errors.Is(err, voter.ErrChoice) {
		t.Errorf("choosing on the federal question: %v", err)
	}
	must.Do(config.Choose("local", "yes"))
	must.Get(voter.NewSession(config, nil))
	config.Choices[federal] = voter.NoAnswer
	if _, err := voter.NewSession(config, nil); !errors.Is(err, voter.ErrChoice) {
		t.Errorf("skipping the federal question: %v", err)
	}

	spec.Referenda = spec.Referenda[:1]
	f = federationtest.New(spec)
	if _, err := voter.NewConfig(f.Manifest, f.Credentials[0][f.WithLanes(0, 0)[0]]); !errors.Is(err, voter.ErrNoQuestion) {
		t.Errorf("without a local question: %v", err)
	}
}
