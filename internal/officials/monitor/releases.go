package monitor

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"referendum/internal/base/figure"
)

// A Release is the servers that say that they run one release of the program.
type Release struct {
	Name    string   `json:"release"`
	Servers []string `json:"servers"`
}

func (r Release) String() string {
	servers := figure.FirstOf(r.Servers)
	text := r.Name + " on " + strings.Join(servers.Items, ", ")
	if servers.More > 0 {
		text += fmt.Sprintf(" and %d more", servers.More)
	}
	return text
}

var releaseName = regexp.MustCompile(`^[0-9A-Za-z.+-]{1,40}$`)

// release repeats nothing but a release's name, since it may go to a terminal. Releases before 0.9.0 give none.
func (a *answer) release() string {
	if !releaseName.MatchString(a.Release) {
		return "unknown"
	}
	return a.Release
}

// releasesOf groups the servers that have answered.
func releasesOf(offices []*Office) []Release {
	servers := map[string][]string{}
	for _, o := range offices {
		for i := range o.answers {
			if a := &o.answers[i]; a.Err == nil {
				name := a.release()
				servers[name] = append(servers[name], fmt.Sprint(o.ID, "/", i))
			}
		}
	}
	return each(slices.Sorted(maps.Keys(servers)), func(name string) Release { return Release{name, servers[name]} })
}
