package keeping

import "testing"

// election reads one mark for each replica: s for a sure voter, u for an unsure one, and a dot for no vote.
func election(votes string) Election {
	e := Election{Replicas: len(votes)}
	for replica, mark := range votes {
		e.Voters, e.Sure = e.Voters.With(replica, mark != '.'), e.Sure.With(replica, mark == 's')
	}
	return e
}

const (
	noOffice    = "... ... ... ..."
	oneOffice   = "xxx ... ... ..."
	twoOffices  = "xxx xxx ... ..."
	mostOffices = "xxx xxx xxx ..."
	aReading    = "xxx xxx xx. xx."
)

func TestBasisOfAClaim(t *testing.T) {
	for _, c := range []struct {
		votes, responsive string
		lists             Lists
		want              Basis
	}{
		{"ss.", noOffice, settled, SureMajority},
		{"su.", aReading, settled, Fence},
		{"ssu..", aReading, settled, Fence},
		{"su.", mostOffices, settled, NoBasis},
		{"su.", noOffice, nil, Fence},
		{"suu", aReading, settled, Fence},
		{"suu", mostOffices, settled, NoBasis},
	} {
		p, responsive := picture(c.responsive)
		if got := p.RuleFor(c.lists).BasisFor(election(c.votes), responsive); got != c.want {
			t.Errorf("%+v: the basis is %d", c, got)
		}
	}
}

func TestWhenAnElectionCounts(t *testing.T) {
	for name, c := range map[string]struct {
		votes, holders string
		basis          Basis
		behindFence    bool
		counts         bool
	}{
		"a sure majority":                  {votes: "ss.", holders: "xxx xx. ... xxx", basis: SureMajority, counts: true},
		"a sure majority, the lesser half": {votes: "ss.", holders: twoOffices, basis: SureMajority},
		"a sure majority, not deep":        {votes: "ss.", holders: oneOffice, basis: SureMajority},
		"a sure majority behind a fence":   {votes: "ss.", holders: mostOffices, basis: SureMajority, behindFence: true},
		"all behind a fence":               {votes: "sss", holders: mostOffices, basis: SureMajority, behindFence: true},
		"a reading behind a fence":         {votes: "ss.", holders: aReading, basis: SureMajority, behindFence: true, counts: true},
		"a fence that is read":             {votes: "su.", holders: aReading, basis: Fence, counts: true},
		"a fence that is only written":     {votes: "su.", holders: mostOffices, basis: Fence},
		"all, and one is sure":             {votes: "suu", holders: mostOffices, basis: Fence},
		"all are sure, and one office":     {votes: "sss", holders: oneOffice, basis: SureMajority},
		"a sure majority, half":            {votes: "ss.", holders: "xxx ... ... xxx", basis: SureMajority},
	} {
		p, holders := picture(c.holders)
		e := election(c.votes)
		e.BehindFence = c.behindFence
		if got := p.RuleFor(settled).IsElected(e, c.basis, holders); got != c.counts {
			t.Errorf("%s: elected is %v", name, got)
		}
	}
}

func TestHorizonMovesOnlyAsFarAsIsSigned(t *testing.T) {
	h := Horizon{}.With(Note{Head: headAt(2, 7)}).With(Note{Head: headAt(4, 0)}).With(Note{Head: headAt(1, 9)}).WithFence(99).WithFence(1)
	if h != (Horizon{Term: 4, Floor: headAt(2, 7), Fence: 4}) {
		t.Errorf("the horizon is %+v", h)
	}
	if !h.IsBeyond(at(2, 6)) || h.IsBeyond(at(2, 7)) || h.IsBeyond(at(3, 5)) {
		t.Error("logs are not compared by term and then by index")
	}
	if !h.HasFenceBeyond(at(3, 9)) || h.HasFenceBeyond(at(4, 8)) {
		t.Error("the fence is not passed by just the entries of its term")
	}
}
