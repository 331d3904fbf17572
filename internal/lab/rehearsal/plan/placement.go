package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"referendum/federation"
	"referendum/internal/lab/rehearsal/scenario"
)

// Rough CPU costs, in microseconds. Only their ratios matter.
const (
	costOfLeading   = 900    // a voter, at replica 0, which usually leads
	costOfFollowing = 350    // a voter, at each other replica
	costOfIdling    = 50_000 // a replica in peakWindow, with the relaying that it does for others
	costOfVoter     = 2500
)

// peakWindow is how many seconds an office's peak is taken over. Work is placed by
// its peak, since a surge must fit its machines while it lasts.
const peakWindow = 10

const (
	// The voters of a large office are dealt out in blocks, so that most
	// members of a batch share a process, and with it their checks. Machines
	// take small blocks, since a burst must fit one machine's cores. A process
	// has the descriptors for a whole block in runs at once.
	machineBlock = 256
	processBlock = votersPerProcess / 2
	// votersPerProcess keeps a process under 20,000 descriptors even if all its
	// voters wait at once, and some dial a second replica.
	votersPerProcess = 16_000
)

// A Plan says what runs where. Equal scenarios and hosts give equal plans.
type Plan struct {
	Scenario *scenario.Scenario
	Hosts    []Host
	Schedule [][]scenario.Arrival // by office

	peaks  []int    // by office: the most voters in one peakWindow
	seats  [][]seat // by office and replica
	crowds [][]int  // by office: the machines among which its voters are dealt
}

type seat struct{ machine, port int }

// New places replicas and then voters, the largest first, each on the machine
// that it leaves with the least work for each core.
func New(s *scenario.Scenario, hosts []Host) (*Plan, error) {
	for _, host := range hosts {
		if _, err := s.OfficeIndex(host.Office); err != nil && host.Office != "" {
			return nil, fmt.Errorf("the host %s: %w", host.Name, err)
		}
	}
	for number, fault := range s.Faults {
		for _, machine := range fault.Machines {
			if machine < 0 || machine >= len(hosts) || !hosts[machine].Servers {
				return nil, fmt.Errorf("fault %d (%s): the host list has no machine %d for servers", number+1, fault.Do, machine)
			}
		}
	}
	p := &Plan{Scenario: s, Hosts: hosts, Schedule: s.Schedule()}
	p.seats, p.crowds = make([][]seat, len(s.Offices)), make([][]int, len(s.Offices))
	offices := make([]int, len(s.Offices))
	for i := range offices {
		offices[i], p.peaks = i, append(p.peaks, peakOf(p.Schedule[i]))
	}
	slices.SortStableFunc(offices, func(a, b int) int { return cmp.Compare(p.peaks[b], p.peaks[a]) })
	work := make([]int, len(hosts))
	p.placeReplicas(offices, work)
	p.placeVoters(offices, work)
	return p, nil
}

func peakOf(arrivals []scenario.Arrival) (peak int) {
	first := 0
	for last, arrival := range arrivals {
		for arrivals[first].At <= arrival.At-peakWindow {
			first++
		}
		peak = max(peak, last-first+1)
	}
	return peak
}

func (p *Plan) placeReplicas(offices, work []int) {
	ports := make([]int, len(p.Hosts))
	for _, office := range offices {
		held, suitable := make([]int, len(p.Hosts)), runsServers
		if own := func(h Host) bool { return h.Office == p.Scenario.Offices[office].ID }; slices.ContainsFunc(p.Hosts, own) {
			suitable = own
		}
		for replica := range p.Scenario.Servers(office) {
			cost := costOfIdling + costOfFollowing*p.peaks[office]
			if replica == 0 {
				cost = costOfIdling + costOfLeading*p.peaks[office]
			}
			machine := p.assign(work, cost, suitable, held)
			p.seats[office] = append(p.seats[office], seat{machine, p.Hosts[machine].Port + ports[machine]})
			held[machine]++
			ports[machine]++
		}
	}
}

func (p *Plan) placeVoters(offices, work []int) {
	voters, machines := p.allPeaks(), 0
	for _, host := range p.Hosts {
		if host.Voters {
			machines++
		}
	}
	// No part has more than a quarter of an average machine's voters, so that the parts even out.
	largest := max(voters/machines/4, machineBlock)
	anywhere := make([]int, len(p.Hosts))
	for _, office := range offices {
		parts := p.peaks[office]/largest + 1
		for range parts {
			cost := 1 + costOfVoter*p.peaks[office]/parts
			p.crowds[office] = append(p.crowds[office], p.assign(work, cost, runsVoters, anywhere))
		}
	}
}

// assign adds cost to a suitable machine, among those that hold the fewest.
func (p *Plan) assign(work []int, cost int, suitable func(Host) bool, held []int) int {
	best := -1
	for i, host := range p.Hosts {
		if suitable(host) && (best < 0 || cmp.Or(
			cmp.Compare(held[i], held[best]),
			cmp.Compare((work[i]+cost)*p.Hosts[best].Cores, (work[best]+cost)*host.Cores),
		) < 0) {
			best = i
		}
	}
	work[best] += cost
	return best
}

// Machine returns the machine that runs a replica.
func (p *Plan) Machine(id federation.ReplicaID) int { return p.seats[id.Office][id.Replica].machine }

// Replicas returns the replicas that a machine runs.
func (p *Plan) Replicas(machine int) (ids []federation.ReplicaID) {
	for office, seats := range p.seats {
		for replica, seat := range seats {
			if seat.machine == machine {
				ids = append(ids, federation.ReplicaID{Office: office, Replica: replica})
			}
		}
	}
	return ids
}

// ReplicasOn returns those of an office's replicas that run on any of some machines.
func (p *Plan) ReplicasOn(machines []int, office int) (replicas []int) {
	for replica, seat := range p.seats[office] {
		if slices.Contains(machines, seat.machine) {
			replicas = append(replicas, replica)
		}
	}
	return replicas
}

// ShareOfVoters returns an office's share of all offices' peaks.
func (p *Plan) ShareOfVoters(office int) float64 {
	return float64(p.peaks[office]) / float64(max(p.allPeaks(), 1))
}

func (p *Plan) allPeaks() (voters int) {
	for _, peak := range p.peaks {
		voters += peak
	}
	return voters
}

func (p *Plan) address(id federation.ReplicaID) string {
	seat := p.seats[id.Office][id.Replica]
	return p.Hosts[seat.machine].Name + ":" + strconv.Itoa(seat.port)
}

// Auditor returns the one machine that audits an office, and that plays its
// parent's officials when it is declared failed.
func (p *Plan) Auditor(office int) int { return p.crowds[office][0] }

// Visits reports whether a machine audits an office or has voters in it.
func (p *Plan) Visits(machine, office int) bool { return slices.Contains(p.crowds[office], machine) }

// Shared reports whether an office's voters run on more than one machine.
func (p *Plan) Shared(office int) bool {
	return slices.ContainsFunc(p.crowds[office], func(machine int) bool { return machine != p.Auditor(office) })
}

// A Party is some of one office's voters.
type Party struct {
	Office   int
	Arrivals []scenario.Arrival
}

// Party returns those of an office's voters that a machine runs.
func (p *Plan) Party(machine, office int) Party {
	party, machines := Party{Office: office}, p.crowds[office]
	if !p.Visits(machine, office) {
		return party
	}
	for i, arrival := range p.inQueueOrder(office) {
		if machines[i/machineBlock%len(machines)] == machine {
			party.Arrivals = append(party.Arrivals, arrival)
		}
	}
	return party
}

// inQueueOrder returns an office's voters in the order in which their joins
// should reach it, which is what makes them members of one batch. In a busy
// office that order differs from the order of arrival by thousands of places.
func (p *Plan) inQueueOrder(office int) []scenario.Arrival {
	type joiner struct {
		scenario.Arrival
		joins float64
	}
	joiners := make([]joiner, len(p.Schedule[office]))
	for i, arrival := range p.Schedule[office] {
		joiners[i] = joiner{arrival, arrival.At + timeToJoin(p.Scenario.Voter(office, arrival.Resident)).Seconds()}
	}
	slices.SortFunc(joiners, func(a, b joiner) int { return cmp.Or(cmp.Compare(a.joins, b.joins), a.Resident-b.Resident) })
	arrivals := make([]scenario.Arrival, len(joiners))
	for i := range joiners {
		arrivals[i] = joiners[i].Arrival
	}
	return arrivals
}

// timeToJoin is how long after a voter's arrival the office has their join. It takes half a
// round trip. A program first needs one each for TCP, TLS and the office's keys.
func timeToJoin(v scenario.Voter) time.Duration {
	if v.Browser {
		return v.Computes(scenario.Join) + v.RoundTrip/2
	}
	return v.RoundTrip * 7 / 2
}

// Processes deals a machine's voters among processes.
func (p *Plan) Processes(machine int) [][]Party {
	var blocks []Party
	voters := 0
	for office := range p.Schedule {
		for block := range slices.Chunk(p.Party(machine, office).Arrivals, processBlock) {
			blocks = append(blocks, Party{office, block})
			voters += len(block)
		}
	}
	most := int(votersPerProcess / (1 + p.Scenario.Voters.Browsers)) // a browser keeps its enquiry's connection
	processes := make([][]Party, (voters+most-1)/most)
	sizes := make([]int, len(processes))
	slices.SortStableFunc(blocks, func(a, b Party) int { return cmp.Compare(len(b.Arrivals), len(a.Arrivals)) })
	for _, block := range blocks {
		smallest := slices.Index(sizes, slices.Min(sizes))
		if sizes[smallest]+len(block.Arrivals) > most {
			smallest, processes, sizes = len(sizes), append(processes, nil), append(sizes, 0)
		}
		processes[smallest] = append(processes[smallest], block)
		sizes[smallest] += len(block.Arrivals)
	}
	return processes
}
