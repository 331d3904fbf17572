package report

import (
	"referendum/internal/lab/rehearsal/figures"
	"referendum/internal/lab/rehearsal/narrow"
	"referendum/internal/lab/rehearsal/timeline"
)

// Version is the version of the report's format.
const Version = 1

// A Report is the result of a rehearsal.
type Report struct {
	Version  int   `json:"version"`
	Seed     int64 `json:"seed"`
	Machines int   `json:"machines"`
	// Ended says that every total was published and audited in time. If not,
	// Problems says why.
	Ended      bool     `json:"ended"`
	Problems   []string `json:"problems"`
	Violations []string `json:"violations"`
	Notes      []string `json:"notes"`

	Voters         Voters           `json:"voters"`
	Counted        Counted          `json:"counted"`
	Busiest        Busiest          `json:"busiest"`
	Packets        []narrow.Traffic `json:"packets,omitempty"`
	Enquiries      Enquiries        `json:"enquiries"`
	Ballots        Ballots          `json:"ballots"`
	Wait           Times            `json:"wait_s"`
	SteadyWait     Times            `json:"steady_wait_s"`
	Leave          Times            `json:"leave_s"`
	IdealFill      Times            `json:"ideal_fill_s"`
	Service        Times            `json:"service_s"`
	ServiceFaulted Times            `json:"service_faulted_s"`
	AfterPower     Times            `json:"after_power_s,omitzero"`
	Steps          map[string]Times `json:"service_steps_s"`
	Paths          []Path           `json:"service_paths_s"`
	FaultedPaths   []Path           `json:"service_faulted_paths_s"`
	Return         Times            `json:"return_s"`
	Anonymity      Anonymity        `json:"anonymity"`
	Runs           Runs             `json:"runs"`
	// Total is figures.Unserved if a total never came.
	Total       float64            `json:"total_s"`
	EachTotal   map[string]float64 `json:"total_by_referendum_s"`
	Proofs      Proofs             `json:"proofs"`
	Audit       Audit              `json:"audit"`
	Server      Server             `json:"server"`
	Generator   Generator          `json:"generator"`
	Loads       []Load             `json:"load"`
	Timeline    timeline.Timeline  `json:"timeline"`
	FaultsDealt []Fault            `json:"faults"`

	FailedOffices []string                                `json:"failed_offices"`
	CouldNotCount []string                                `json:"could_not_count"` // the municipal offices whose seals say so
	BelowFloor    []string                                `json:"below_floor"`     // the pools that saved nothing, and left voters unserved
	NotServed     map[string]map[string]uint64            `json:"not_served"`      // by referendum and office
	Totals        map[string]map[string]map[string]uint64 `json:"totals"`          // by referendum, office and option
}

// Passed reports whether the run ended with every promise kept.
func (r *Report) Passed() bool { return r.Ended && len(r.Violations) == 0 }

// Times is a distribution of Count times.
type Times struct {
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
	Count int64   `json:"count"`
}

func timesOf(h *figures.Histogram) Times {
	return Times{round(h.Percentile(50)), round(h.Percentile(99)), round(h.Max), h.Len()}
}

// Voters says what became of the honest, eligible voters.
type Voters struct {
	Arrived  int64            `json:"arrived"`
	Voted    int64            `json:"voted"`
	Share    float64          `json:"voted_share"`
	Stranded int64            `json:"stranded"`
	Unserved map[string]int64 `json:"unserved"`
	// Uncounted, Lost and Unanswered count honest voters in any office.
	Uncounted  int64            `json:"uncounted"`
	Lost       int64            `json:"lost"`
	Unanswered int64            `json:"unanswered"`
	TimedOut   int64            `json:"timed_out"`
	Dropouts   int64            `json:"dropouts"`
	Refusals   map[string]int64 `json:"refusals"`
	// AwaitedTurn counts those whom the waiting room held back.
	AwaitedTurn int64 `json:"awaited_turn"`
	// Simulated counts everyone: the hostile, the ineligible and the late too.
	Simulated int64 `json:"simulated"`
}

// Stayed returns how many came in time, and did not choose to leave unserved.
func (v Voters) Stayed() int64 {
	stayed := v.Arrived
	for cause, voters := range v.Unserved {
		if figures.ChoseToLeave(cause) {
			stayed -= voters
		}
	}
	return stayed
}

// Enquiries counts those that browsers made.
type Enquiries struct {
	Made   int64 `json:"made"`
	Failed int64 `json:"failed"`
}

// Ballots counts receipts.
type Ballots struct {
	Saved      int64   `json:"saved"`
	Lodged     int64   `json:"lodged"`
	JointShare float64 `json:"joint_share"`
	PerSecond  float64 `json:"per_s"`
	EachSecond []int64 `json:"each_s"`
}

// Anonymity describes the batches that tokens were hidden in.
type Anonymity struct {
	Min   float64 `json:"min"`
	P1    float64 `json:"p1"`
	P50   float64 `json:"p50"`
	Alone float64 `json:"alone"`
}

// Runs counts runs of the shuffle.
type Runs struct {
	Issued       int64 `json:"issued"`
	Void         int64 `json:"void"`
	Blamed       int64 `json:"void_with_blame"`
	BlamedHonest int64 `json:"blamed_honest"`
}

// Proofs describes the auditors' inclusion proofs.
type Proofs struct {
	Verified         int64   `json:"verified"`
	PerSecond        float64 `json:"per_s"`
	P99MS            float64 `json:"p99_ms"`
	Fetched          int64   `json:"fetched"`
	FetchedPerSecond float64 `json:"fetched_per_s"`
}

// Audit describes the full recount.
type Audit struct {
	BallotsPerCPUSecond float64 `json:"ballots_per_cpu_s"`
	Seconds             float64 `json:"seconds"`
	Bytes               int64   `json:"bytes"`
}

// Server describes the replicas' processes.
type Server struct {
	Processes           int     `json:"processes"`
	BallotsPerCPUSecond float64 `json:"ballots_per_cpu_s"`
	RSSP50              float64 `json:"rss_mb_p50"`
	RSSMax              float64 `json:"rss_mb_max"`
	CPU                 float64 `json:"cpu_s"`
	// CPUByRole splits CPU by the office's level and the replica's place in it.
	CPUByRole map[string]float64 `json:"cpu_s_by_role"`
	Busiest   []Process          `json:"busiest"`
	// CPUPerVoter is of all replicas, and so has the work of relays, keepers and parents.
	CPUPerVoter float64      `json:"cpu_us_per_voter"`
	Offices     []OfficeCost `json:"offices"` // those with the most voters
}

// An OfficeCost is what the replicas of one municipal office took.
type OfficeCost struct {
	Office      string  `json:"office"`
	Voters      int64   `json:"voters"`
	CPU         float64 `json:"cpu_s"`
	CPUPerVoter float64 `json:"cpu_us_per_voter"`
}

// A Process is one replica's share of Server.
type Process struct {
	Replica string  `json:"replica"`
	CPU     float64 `json:"cpu_s"`
	RSS     float64 `json:"rss_mb"`
}

// Generator describes the processes of simulated voters.
type Generator struct {
	LagP99        float64 `json:"lag_p99_s"`
	CPUMSPerVoter float64 `json:"cpu_ms_per_voter"`
	BytesPerVoter float64 `json:"bytes_per_voter"`
}

// A Fault is one that was dealt.
type Fault struct {
	At       float64 `json:"at_s"`
	Do       string  `json:"do"`
	Office   string  `json:"office"`
	Replicas []int   `json:"replicas,omitempty"`
}
