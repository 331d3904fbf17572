package report

import (
	"cmp"
	"slices"
	"strconv"

	"referendum/internal/lab/rehearsal/figures"
	"referendum/internal/lab/rehearsal/scenario"
)

const (
	// busiest is how many replicas the report lists one by one.
	busiest = 10
	// tooLate is the generator's lag, in seconds, that shows a lack of cores.
	tooLate = 0.1
)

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
	if r.Generator.LagP99 > tooLate {
		r.Notes = append(r.Notes, "the generator lagged, so there were too few cores for this scenario, and the waits show it")
	}
	r.Server = serverOf(s, all.Replicas, t.Counts[figures.Saved])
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
