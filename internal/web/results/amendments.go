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

// askWhereItIs calls the keepers of a silent office. Their answers bring its amendments, in case all its servers have moved.
func (r *Reader) askWhereItIs(office int) {
	for _, keeper := range r.m.KeeperOffices(office) {
		r.glances.start(key{office: keeper})
	}
}
