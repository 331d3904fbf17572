package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/pause"
	"referendum/internal/timing"
	"referendum/record"
	"referendum/sig"
	"referendum/voter"
	"referendum/voter/native"
)

type proofsCmd struct {
	shape
	Batches int           `default:"4" help:"Full batches that the town casts first."`
	Voters  int           `default:"32" help:"Voters who are checking at any moment."`
	For     time.Duration `default:"5s" help:"How long each measurement takes."`
	Linger  time.Duration `default:"3s" help:"How long a voter's browser keeps an idle connection."`
}

func (c *proofsCmd) Run(ctx context.Context, out io.Writer) error {
	if c.Voters < 1 {
		return errors.New("want --voters of 1 or more")
	}
	f, err := startFleet(ctx, c.shape, c.Batches*federation.DefaultMixing().Batch, 1)
	if err != nil {
		return err
	}
	defer f.close()
	memo := sig.NewMemo(1 << 12)
	receipts, err := f.vote(ctx, memo, 0)
	if err != nil {
		return err
	}
	// The town is to count while the village is silent, which it does only once the village can no longer be open.
	f.ahead = time.Until(record.EmbargoEnds(f.Manifest, 0))
	f.kill(village)
	// The others must leave it out as a keeper before they can restart without it.
	if err := pause.For(ctx, 2*timing.LeaveOutOffice); err != nil {
		return err
	}

	for _, stage := range []struct {
		name    string
		start   []int // offices, which find that the vote has closed
		highest int   // of those that can then seal
		want    voter.Standing
	}{
		{"no-total", []int{town, province, region, top}, region, voter.Pending},
		{"total", []int{village}, top, voter.Counted},
	} {
		if err := f.restartOffices(ctx, stage.start...); err != nil {
			return err
		}
		crowd := &crowd{proofsCmd: c, fleet: f, receipts: receipts, memo: memo, want: stage.want}
		err := poll(ctx, func() error {
			_, err := f.client.Seal(ctx, stage.highest, 0)
			return err
		})
		if err != nil {
			return err
		}
		time.Sleep(time.Second) // until no replica goes by what it heard before that seal
		took, err := f.measure(stage.name, func() error { return crowd.run(ctx) })
		if err != nil {
			return err
		}
		fmt.Fprintf(out, "%s: %s", stage.name, crowd.report(took))
	}
	return nil
}

// vote has the whole town vote, as fast as it can, and returns the receipts of the first question.
func (f *fleet) vote(ctx context.Context, memo *sig.Memo, percentLodged int) ([]*record.Receipt, error) {
	const votersPerCore = 400
	receipts := make([]*record.Receipt, len(f.Credentials[town]))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(votersPerCore * runtime.GOMAXPROCS(0))
	for i, credential := range f.Credentials[town] {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			config, err := voter.NewConfig(f.Manifest, credential)
			if err != nil {
				return err
			}
			for question := range f.Manifest.Referenda {
				config.Choices[question] = i % 2
			}
			config.Lodge = i%100 < percentLodged
			config.Memo, config.Work = memo, time.Second // they share few cores
			results, err := voter.Vote(ctx, config, native.Transport{Manifest: f.Manifest}, new(voter.Memory), nil)
			if err != nil {
				return err
			}
			receipts[i] = results[0].Receipt
			return results[0].Err
		})
	}
	return receipts, group.Wait()
}

// A crowd is voters who check their ballots one after another, each from a new
// browser. Meanwhile somebody asks the top office for the total, and for its health.
type crowd struct {
	*proofsCmd
	*fleet
	receipts []*record.Receipt
	memo     *sig.Memo
	want     voter.Standing

	connections [offices]atomic.Int64 // that voters opened
	bytes       atomic.Int64          // that they got

	mu    sync.Mutex
	times map[string][]time.Duration
}

func (c *crowd) run(ctx context.Context) error {
	c.times = map[string][]time.Duration{}
	end := time.Now().Add(c.For)
	group, ctx := errgroup.WithContext(ctx)
	repeat := func(name string, pause time.Duration, step func(context.Context) error) {
		group.Go(func() error {
			for more := true; more; more = time.Now().Before(end) {
				time.Sleep(pause)
				start := time.Now()
				if err := step(ctx); err != nil {
					return fmt.Errorf("%s: %w", name, err)
				}
				c.mu.Lock()
				c.times[name] = append(c.times[name], time.Since(start))
				c.mu.Unlock()
			}
			return nil
		})
	}
	for range c.Voters {
		repeat("check", 0, c.check)
	}
	repeat("total", 10*time.Millisecond, c.askTop(api.Path(c.Manifest, api.ReferendumName(c.Manifest, 0, api.SealName))))
	repeat("health", 10*time.Millisecond, c.askTop("/healthz"))
	return group.Wait()
}

func (c *crowd) check(ctx context.Context) error {
	found, err := voter.Verify(ctx, c.Manifest, c.receipts[rand.IntN(len(c.receipts))], c, c.memo)
	if err == nil && found.Standing != c.want {
		return fmt.Errorf("a ballot has the standing %d", found.Standing)
	}
	return err
}

func (c *crowd) askTop(path string) func(context.Context) error {
	return func(ctx context.Context) error {
		from := federation.ReplicaID{Office: top, Replica: rand.IntN(replicas)}
		status, _, err := native.Transport{Manifest: c.Manifest}.Fetch(ctx, from, path)
		if err == nil && status != http.StatusOK && status != api.StatusOf(api.ErrNotSealed) {
			return fmt.Errorf("HTTP status %d", status)
		}
		return err
	}
}

// Fetch implements voter.Web as a new browser does: with a full handshake that
// includes ML-KEM, on a connection that it leaves open.
func (c *crowd) Fetch(ctx context.Context, from federation.ReplicaID, path string) (int, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+c.Manifest.Replica(from).Address+path, nil)
	if err != nil {
		return 0, nil, err
	}
	// These replicas have no certificate from an authority.
	browser := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, IdleConnTimeout: c.Linger}
	response, err := browser.RoundTrip(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	c.connections[from.Office].Add(1)
	c.bytes.Add(int64(len(body)))
	return response.StatusCode, body, err
}

func (c *crowd) report(took cost) string {
	checks := float64(len(c.times["check"]))
	text := fmt.Sprintf("%.0f checks/s, of %.1f KB\n", checks/took.elapsed.Seconds(), float64(c.bytes.Load())/checks/1e3)
	for office := range village {
		text += fmt.Sprintf("  %-8s %.3f connections and %.0f µs of CPU a check, %.1f%% of a core in all\n", c.Manifest.Offices[office].ID,
			float64(c.connections[office].Load())/checks, took.of(office).Seconds()*1e6/checks, 100*took.of(office).Seconds()/took.elapsed.Seconds())
	}
	for _, name := range []string{"check", "total", "health"} {
		times := slices.Sorted(slices.Values(c.times[name]))
		at := func(share int) float64 { return times[len(times)*share/100].Seconds() * 1e3 }
		text += fmt.Sprintf("  %-8s p50 %.1f ms, p99 %.1f ms\n", name, at(50), at(99))
	}
	return text
}
