// Package demo runs a small federation on this machine, in which simulated
// neighbours keep coming, so that one person can vote by hand and always finds
// a batch to hide in.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/base/pause"
	"referendum/internal/lab/rehearsal/crowd"
	"referendum/internal/lab/rehearsal/fleet"
	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/plan"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/internal/lab/rehearsal/stage"
	"referendum/internal/web"
	"referendum/internal/web/page"
	"referendum/internal/web/results"
)

// The shortest and the longest time for which a demo can be open.
const (
	Shortest = 15 * time.Second
	Longest  = time.Hour
)

// Where [Demo.Pages] has the results and the monitor. The voting page is at the root.
const (
	ResultsPath = "/results/"
	MonitorPath = "/monitor/"
)

const (
	lastCall = 8 // seconds before the close
	// neighboursPerSecond fills a batch in each of the three towns every 4 s or so. The scenario's
	// patience must be longer than that, or nobody could expect company, and all would lodge.
	neighboursPerSecond = 27
	credentialsPerTown  = 2
)

// The scenario, with blanks for the times and the electorate.
const (
	scenarioText = `{
		"seed": 1, "offices": "offices.csv",
		"mixing": {"batch": 40, "floor": 20, "patience_s": 6, "last_call_s": %[1]d},
		"referenda": [
			{"id": "rail", "district": "LV", "options": {"yes": 0.52, "no": 0.45, "blank": 0.03}, "closes_s": %[2]g},
			{"id": "park", "district": "NORTH", "options": {"yes": 0.44, "no": 0.53, "blank": 0.03}, "closes_s": %[2]g}
		],
		"arrivals": [[0, %[4]d], [%[3]g, %[4]d]],
		"voters": {"rtt_ms": [10, 60]}
	}`
	officesText = `id,parent,name,electorate
LV,,Lanvale,
NORTH,LV,Northern Province,
SOUTH,LV,Southern Province,
ALDER,NORTH,Alderford,%[1]d
BIRCH,NORTH,Birchmoor,%[1]d
CEDAR,SOUTH,Cedar Bay,%[1]d
`
)

var questions = map[string]string{
	"rail": "Shall the federation build the coastal railway?",
	"park": "Shall the old quarry become a provincial park?",
}

// Config says how to run a demo.
type Config struct {
	Dir     string
	Open    time.Duration // for how long voting is open
	Program []string      // as in the options of a rehearsal
	Problem func(error)   // is told if a replica stops
}

// A Demo is a running federation.
type Demo struct {
	Manifest     *federation.Manifest
	ManifestFile string
	// Credentials are of residents whom no neighbour plays, a few for each town.
	Credentials []federation.Credential
	Client      *remote.Client
	// Pages serves the voting page, the results and the monitor.
	Pages http.Handler

	stage      *stage.Stage
	stop       context.CancelFunc
	neighbours sync.WaitGroup
}

// Start returns a demo once voting is open, and the first neighbours have filled each pool to its floor. It must be closed.
func Start(ctx context.Context, c Config) (*Demo, error) {
	s, err := scenarioOf(c.Open)
	if err != nil {
		return nil, err
	}
	set, err := stage.Set(ctx, stage.Config{Scenario: s, Dir: stage.Dir(c.Dir), Options: fleet.Options{Program: c.Program, Problem: c.Problem}})
	if err != nil {
		return nil, err
	}
	d := &Demo{
		Manifest: set.Manifest, ManifestFile: set.Dir.ManifestFile(), Credentials: spareCredentials(set.Plan),
		Client: remote.NewClient(set.Manifest, remote.ClientConfig{}), stage: set,
	}
	ctx, d.stop = context.WithCancel(ctx)
	neighbours := crowd.New(s, set.Manifest, set.Clock, history.NewWriter(io.Discard))
	d.neighbours.Go(func() { neighbours.Run(ctx, slices.Concat(set.Plan.Processes(0)...)) })
	d.Pages, err = d.pages(ctx)
	set.Clock.Await(ctx.Done(), 0)
	d.awaitFloors(ctx)
	if err := errors.Join(err, ctx.Err()); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

// awaitFloors waits until a newcomer's ballot is saved, and not merely held. It gives up in time for them to vote.
func (d *Demo) awaitFloors(ctx context.Context) {
	const look = 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, scenario.Duration(d.stage.Scenario.LastClose())/3)
	defer cancel()
	for office, row := range d.stage.Scenario.Offices {
		for row.Municipal && !d.hasFloors(ctx, office) {
			if pause.For(ctx, look) != nil {
				return
			}
		}
	}
}

func (d *Demo) hasFloors(ctx context.Context, office int) bool {
	status, err := d.Client.Status(ctx, federation.ReplicaID{Office: office})
	return err == nil && !slices.ContainsFunc(status.Referenda, func(r api.ReferendumStatus) bool { return r.TokensIssued == 0 })
}

// Close stops the neighbours and the replicas.
func (d *Demo) Close() {
	d.stop()
	d.neighbours.Wait()
	d.Client.Close()
	d.stage.Close()
}

func scenarioOf(open time.Duration) (*scenario.Scenario, error) {
	if open < Shortest || open > Longest {
		return nil, fmt.Errorf("voting can be open for %v to %v", Shortest, Longest)
	}
	// About two thirds of each town's residents come.
	electorate := 50 + int(open.Seconds())*neighboursPerSecond/2
	s, err := scenario.Source{
		Text:  fmt.Appendf(nil, scenarioText, lastCall, open.Seconds(), open.Seconds()-lastCall, neighboursPerSecond),
		Files: map[string][]byte{"offices.csv": fmt.Appendf(nil, officesText, electorate)},
	}.Load()
	if err != nil {
		return nil, err
	}
	for i := range s.Referenda {
		s.Referenda[i].Wording = questions[s.Referenda[i].ID]
	}
	return s, nil
}

func spareCredentials(p *plan.Plan) (credentials []federation.Credential) {
	for office, row := range p.Scenario.Offices {
		for resident, found := 0, 0; resident < row.Electorate && found < credentialsPerTown; resident++ {
			if !slices.ContainsFunc(p.Schedule[office], func(a scenario.Arrival) bool { return a.Resident == resident }) {
				credentials, found = append(credentials, plan.Credential(row.ID, resident)), found+1
			}
		}
	}
	return credentials
}

func (d *Demo) pages(ctx context.Context) (http.Handler, error) {
	const monitorPause = 2 * time.Second
	voting, err := page.New(page.Config{Manifest: d.Manifest, Bridge: true})
	if err != nil {
		return nil, err
	}
	languages, err := results.ReadTexts(nil)
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.Handle("/", voting)
	for path, handler := range map[string]http.Handler{
		ResultsPath: web.Results(results.Live(d.Client), languages),
		MonitorPath: web.Monitor(ctx, d.Client, d.Manifest.Top, monitorPause),
	} {
		mux.Handle(path, http.StripPrefix(path[:len(path)-1], handler))
	}
	return mux, nil
}
