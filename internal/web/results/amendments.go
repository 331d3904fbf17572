package results

import (
	"slices"
	"strings"
)

// AmendedWords names the servers that were given a new key, and is empty if there are none.
func (r *Result) AmendedWords() string {
	var servers []string
	for _, a := range r.Amendments {
		servers = append(servers, a.Server)
	}
	if len(servers) == 0 {
		return ""
	}
	slices.Sort(servers)
	return r.l.Say("amended", "servers", strings.Join(slices.Compact(servers), ", "))
}
