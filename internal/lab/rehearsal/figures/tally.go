package figures

// A Count names something that a Tally counts.
type Count string

// The counts.
const (
	Visitors     Count = "visitors" // of every kind, whenever they came
	Arrived      Count = "arrived"
	Voted        Count = "voted"
	Stranded     Count = "stranded"
	Servable     Count = "servable"    // arrived at an office with a floor of voters, and no pinned cores
	KeptOut      Count = "kept_out"    // those of them who stayed and were not served
	InNoTotal    Count = "in_no_total" // hold a receipt that no total counts
	Lost         Count = "lost"
	Unanswered   Count = "unanswered"
	Dropouts     Count = "dropouts"
	AwaitedTurn  Count = "awaited_turn"
	TimedOut     Count = "timed_out"
	Saved        Count = "saved"
	Lodged       Count = "lodged" // of the saved
	SavedAtPeak  Count = "saved_at_peak"
	Alone        Count = "alone"
	RunsIssued   Count = "runs_issued"
	RunsVoid     Count = "runs_void"
	RunsBlamed   Count = "runs_blamed"
	BlamedHonest Count = "blamed_honest"
	Bytes        Count = "bytes"
	Enquiries    Count = "enquiries"
	Unheard      Count = "unheard" // enquiries that failed
)

// A Measure names something whose distribution a Tally keeps.
type Measure string

// The measures. All but Members are in seconds.
const (
	Wait           Measure = "wait"
	SteadyWait     Measure = "steady_wait" // of those who never vanished
	Leave          Measure = "leave"       // until each of their ballots was saved or held
	IdealFill      Measure = "ideal_fill"
	Service        Measure = "service"
	ServiceFaulted Measure = "service_faulted"
	AfterPower     Measure = "after_power" // from the end of a loss of power that they met until they may leave
	Return         Measure = "return"
	Members        Measure = "members"
	Lag            Measure = "lag"
	ProofRequest   Measure = "proof_request"

	// The steps that make up the Service of a voter who did not lodge.
	StepStart   Measure = "start"   // until the first batch has started
	StepRerun   Measure = "rerun"   // from the first invitation to the last
	StepCommit  Measure = "commit"  // until the answer is sent
	StepOutcome Measure = "outcome" // until the receipts are checked
	StepReceipt Measure = "receipt" // until the last receipt
)

// Steps lists the steps in order.
var Steps = []Measure{StepStart, StepRerun, StepCommit, StepOutcome, StepReceipt}

// A Tally holds counts and distributions.
type Tally struct {
	Counts   map[Count]int64
	Measures map[Measure]*Histogram
	Unserved map[string]int64 // by cause
	Refusals map[string]int64 // that honest voters got, by name
	Timeline map[int]int64    // receipts in each second
	Flows    map[int]*Flow    // by office
}

// NewTally returns an empty Tally.
func NewTally() *Tally {
	return &Tally{map[Count]int64{}, map[Measure]*Histogram{}, map[string]int64{}, map[string]int64{}, map[int]int64{}, map[int]*Flow{}}
}

// Of returns the distribution of a measure.
func (t *Tally) Of(measure Measure) *Histogram {
	if t.Measures[measure] == nil {
		t.Measures[measure] = new(Histogram)
	}
	return t.Measures[measure]
}

// Merge adds all that other holds.
func (t *Tally) Merge(other *Tally) {
	addAll(t.Counts, other.Counts)
	addAll(t.Unserved, other.Unserved)
	addAll(t.Refusals, other.Refusals)
	addAll(t.Timeline, other.Timeline)
	for office, flow := range other.Flows {
		t.flowOf(office).merge(flow)
	}
	for measure, histogram := range other.Measures {
		t.Of(measure).Merge(*histogram)
	}
}

func addAll[K comparable](to, from map[K]int64) {
	for key, n := range from {
		to[key] += n
	}
}
