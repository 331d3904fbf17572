package report

import (
	"cmp"
	"slices"
	"strconv"

	"referendum/internal/lab/rehearsal/figures"
	"referendum/internal/lab/rehearsal/scenario"
)

// busiest is how many replicas, and how many offices, the report lists one by one.
const busiest = 10

func (r *Report) addCosts(s *scenario.Scenario, all *Partial) {
	t, proofs, audit := all.Tally, all.Proofs, all.Audit
	r.Proofs = Proofs{
		Verified: proofs.Distinct, PerSecond: per(proofs.Distinct, proofs.DistinctBy-proofs.From),
		Fetched: proofs.Fetched, FetchedPerSecond: per(proofs.Fetched, proofs.To-proofs.From),
		P99MS: round(1000 * t.Of(figures.ProofRequest).Percentile(99)),
	}
	r.Audit = Audit{per(audit.Ballots, audit.CPU.Seconds()), round(audit.Elapsed.Seconds()), audit.Bytes}
	r.Generator = Generator{
		LagP99:        round(t.Of(figures.Lag).Percentile(99)),
		CPUMSPerVoter: per(1000*all.GeneratorCPU.Seconds(), t.Counts[figures.Visitors]),
		BytesPerVoter: per(t.Counts[figures.Bytes], t.Counts[figures.Visitors]),
	}
	r.Server = serverOf(s, all.Replicas, t.Counts[figures.Saved])
	r.Server.addOffices(s, all)
}

// addOffices takes an office's voters to be the tokens of its largest audited log.
func (server *Server) addOffices(s *scenario.Scenario, all *Partial) {
	offices := make([]OfficeCost, len(s.Offices))
	for at, total := range all.Totals {
		if s.Offices[at.Office].Municipal {
			offices[at.Office].Voters = max(offices[at.Office].Voters, int64(total.Tokens))
		}
	}
	for _, replica := range all.Replicas {
		offices[replica.Office].CPU += replica.CPU.Seconds()
	}
	var voters int64
	for i, o := range offices {
		offices[i] = OfficeCost{s.Offices[i].ID, o.Voters, round(o.CPU), per(1e6*o.CPU, o.Voters)}
		voters += o.Voters
	}
	offices = slices.DeleteFunc(offices, func(o OfficeCost) bool { return o.Voters == 0 })
	slices.SortStableFunc(offices, func(a, b OfficeCost) int { return cmp.Compare(b.Voters, a.Voters) })
	server.CPUPerVoter, server.Offices = per(1e6*server.CPU, voters), offices[:min(len(offices), busiest)]
}

func serverOf(s *scenario.Scenario, replicas []ReplicaCost, ballots int64) Server {
	server := Server{Processes: len(replicas), CPUByRole: map[string]float64{}}
	if len(replicas) == 0 {
		return server
	}
	slices.SortFunc(replicas, func(a, b ReplicaCost) int { return cmp.Compare(a.PeakRSS, b.PeakRSS) })
	server.RSSP50, server.RSSMax = megabytes(replicas[len(replicas)/2].PeakRSS), megabytes(replicas[len(replicas)-1].PeakRSS)

	slices.SortFunc(replicas, func(a, b ReplicaCost) int { return cmp.Compare(b.CPU, a.CPU) })
	counted := map[int]bool{}
	for _, replica := range replicas {
		office, cpu := &s.Offices[replica.Office], replica.CPU.Seconds()
		role := "municipal_busiest"
		if !office.Municipal {
			role = "parents"
		} else if counted[replica.Office] {
			role = "municipal_others"
		}
		counted[replica.Office] = true
		server.CPU, server.CPUByRole[role] = round(server.CPU+cpu), round(server.CPUByRole[role]+cpu)
		if len(server.Busiest) < busiest {
			server.Busiest = append(server.Busiest, Process{office.ID + "/" + strconv.Itoa(replica.Replica), round(cpu), megabytes(replica.PeakRSS)})
		}
	}
	server.BallotsPerCPUSecond = per(ballots, server.CPU)
	return server
}

func megabytes(bytes int64) float64 { return per(bytes, 1e6) }
