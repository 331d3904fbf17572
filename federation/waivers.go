package federation

import "slices"

// Waivers are the safeguards of secrecy that a vote does without, on its organiser's express word. A manifest has them from
// version 7. No server goes by them. The officials' commands refuse what a manifest does not waive, and everybody can read what it does.
type Waivers uint8

const (
	// SharedHosts lets a town run on one host with a relay or a holder of it.
	SharedHosts Waivers = 1 << iota
	// SharedProviders lets one provider have machines of a town and of a relay or a holder of it.
	SharedProviders
	// SharedBackups lets the same two people open the backups of a town and of a relay or a holder of it.
	SharedBackups
	// NoSecondPage lets the letters send voters to the voting page's own host to check their choices.
	NoSecondPage

	// AllWaivers has every waiver.
	AllWaivers Waivers = 1<<iota - 1
)

// Demands reports whether the vote must have a safeguard. Earlier versions could waive nothing, so their votes go on as they began.
// A practice, in which every server is on the loopback addresses of one machine, has no secrets to keep.
func (m *Manifest) Demands(safeguard Waivers) bool {
	if m.Version < SteadyVersion || m.Waivers&safeguard != 0 {
		return false
	}
	for i := range m.Offices {
		for _, server := range m.Offices[i].Servers() {
			if !IsLoopback(server.Host()) {
				return true
			}
		}
	}
	return false
}

// Helpers lists a town's holders and the offices of its relays, in ascending order. Each has the other side of a secret of that town.
func (m *Manifest) Helpers(town int) []int {
	helpers := m.Holders(town)
	for _, relay := range m.Offices[town].Relays {
		helpers = append(helpers, relay.Office)
	}
	slices.Sort(helpers)
	return slices.Compact(helpers)
}

// Counterparts lists an office's [Manifest.Helpers], and the towns that it helps, in ascending order.
func (m *Manifest) Counterparts(office int) (others []int) {
	helpers := m.Helpers(office)
	for other := range m.Offices {
		if slices.Contains(helpers, other) || slices.Contains(m.Helpers(other), office) {
			others = append(others, other)
		}
	}
	return others
}
