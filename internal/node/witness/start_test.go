package witness

import (
	"testing"
)

func TestWhichStartNeedsAReading(t *testing.T) {
	for answers, want := range map[string]bool{"uss": false, "uus": true, "us.": true, "uusss": false, "uuuss": true} {
		if e := election(answers); StartNeedsReading(e.Replicas, e.Voters, e.Sure) != want {
			t.Errorf("%s: the need is %v", answers, !want)
		}
	}
}

func TestStartAfterACleanShutdown(t *testing.T) {
	inTerm := func(term uint64) CleanShutdown { return CleanShutdown{Tenures: 1, Term: term} }
	stop, otherStop := inTerm(2), CleanShutdown{Tenures: 9, Term: 2}
	skipping := CleanShutdown{Tenures: 1, Term: 2, SkippedOffices: marked(".x")}
	for _, c := range []struct {
		name, remembering string
		disks             []CleanShutdown
		claimed           uint64
		want              bool
	}{
		{"one stop", mostOffices, []CleanShutdown{stop, stop, stop}, 2, true},
		{"too few witnesses", twoOffices, []CleanShutdown{stop, stop, stop}, 2, false},
		{"only an office that was skipped", "... xxx", []CleanShutdown{stop, stop, skipping}, 2, false},
		{"a crash", mostOffices, []CleanShutdown{{}, {}, {}}, 2, false},
		{"two stops", mostOffices, []CleanShutdown{stop, stop, otherStop}, 2, false},
		{"a later claim", mostOffices, []CleanShutdown{stop, stop, stop}, 3, false},
		{"an election cut short", mostOffices, []CleanShutdown{stop, inTerm(3), inTerm(3)}, 3, true},
		{"a term that one had heard of", mostOffices, []CleanShutdown{stop, stop, inTerm(3)}, 3, false},
		{"two terms beyond the log", mostOffices, []CleanShutdown{stop, inTerm(4), inTerm(4)}, 4, false},
	} {
		p, remembering := picture(c.remembering)
		if got := p.FollowsCleanShutdown(Restart{Disks: c.disks, LogTerm: 2, ClaimedTerm: c.claimed, Remembering: remembering}); got != c.want {
			t.Errorf("%s: it may start is %v", c.name, got)
		}
	}
}
