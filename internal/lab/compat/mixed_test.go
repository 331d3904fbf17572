package compat

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/api"
	"referendum/api/remote"
	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/base/pause"
	"referendum/internal/lab/rehearsal/proc"
	"referendum/internal/officials/preflight"
	"referendum/internal/officials/setup"
	"referendum/internal/timing"
	"referendum/record"
	"referendum/sig"
	"referendum/voter"
	"referendum/voter/native"
)

var earlierBinary = flag.String("earlier", "", "the whole path of an earlier release's binary, for TestTwoReleasesHoldOneVote")

const (
	// In each wave a batch of voters is ready to shuffle, and the rest lodge.
	waveBatch, waveVoters = 25, 30
	// There is a wave for each of three steps up and three back.
	waves       = 6
	mixedVoting = 12 * time.Hour
)

// A mixedVote runs each replica as a process of one binary or the other. All its voters live in office 0.
type mixedVote struct {
	*federationtest.Federation
	t       *testing.T
	ctx     context.Context
	dir     string
	client  *remote.Client
	running map[federation.ReplicaID]*proc.Child

	mu       sync.Mutex
	receipts []*record.Receipt
}

// TestTwoReleasesHoldOneVote takes a vote from an earlier release to this source and back, one replica of each office at a
// time, while voters come. So each release leads the other, and starts on the other's files. They close the vote together.
func TestTwoReleasesHoldOneVote(t *testing.T) {
	t.Parallel()
	earlier, later := *earlierBinary, build(t, "0.0.2-later")
	if earlier == "" {
		earlier = build(t, "0.0.1-earlier")
	}
	v := startMixedVote(t, earlier)
	for wave := range waves {
		voters := v.sendWave(wave)
		v.restart(wave%3, []string{later, earlier}[wave/3])
		if err := voters.Wait(); err != nil {
			t.Fatalf("wave %d: %v", wave, err)
		}
		t.Logf("wave %d is saved after %v", wave, time.Since(v.Manifest.Referenda[rail].Opens))
	}
	// Without replica 2, every signature of the close needs both releases.
	v.restart(0, later)
	v.stop(2)
	for _, replica := range v.running {
		must.Do(replica.Tell(map[string]any{"Skew": mixedVoting + v.Manifest.Mixing.Overtime}))
	}
	v.recount()
}

func build(t *testing.T, release string) string {
	binary := filepath.Join(t.TempDir(), "referendum")
	flags := "-ldflags=-s -X referendum/internal/base/self.Release=" + release
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", flags, "-o", binary, "referendum/cmd/referendum").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return binary
}

func startMixedVote(t *testing.T, binary string) *mixedVote {
	spec, opens := federationtest.Flat(waves*waveVoters, 1, 1), time.Now()
	spec.Mixing = federation.Mixing{Batch: waveBatch, Floor: federation.MinFloor, Patience: 500 * time.Millisecond, LastCall: time.Minute}
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", Options: []string{"yes", "no", "blank"}, Opens: opens, Closes: opens.Add(mixedVoting)}}
	// On a loopback address of its own, nobody takes a replica's port while that restarts.
	host := fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(100), rand.IntN(256), 1+rand.IntN(254))
	spec.Address = func(id federation.ReplicaID) string { return fmt.Sprintf("%s:%d", host, 4300+10*id.Office+id.Replica) }
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	v := &mixedVote{Federation: federationtest.New(spec), t: t, ctx: ctx, dir: t.TempDir(), running: map[federation.ReplicaID]*proc.Child{}}
	v.client = remote.NewClient(v.Manifest, remote.ClientConfig{Official: true, Patience: time.Minute})
	t.Cleanup(v.client.Close)
	for _, id := range slices.Concat(v.numbered(0), v.numbered(1), v.numbered(2)) {
		must.Get(setup.Write(v.dirOf(id), setup.Contents{Manifest: v.Manifest, Secrets: v.Secrets[id.Office][id.Replica], Roll: v.Rolls[id.Office]}))
		t.Cleanup(func() {
			if t.Failed() {
				t.Logf("%s", must.Get(os.ReadFile(v.dirOf(id)+".log")))
			}
		})
		v.start(id, binary)
	}
	return v
}

func (v *mixedVote) dirOf(id federation.ReplicaID) string {
	return filepath.Join(v.dir, fmt.Sprint(id.Office, "-", id.Replica))
}

func (v *mixedVote) numbered(number int) (ids []federation.ReplicaID) {
	for office := range v.Manifest.Offices {
		ids = append(ids, federation.ReplicaID{Office: office, Replica: number})
	}
	return ids
}

// start uses the hidden form of serve whose clock can be moved, so that the test races no closing time.
func (v *mixedVote) start(id federation.ReplicaID, binary string) {
	log := must.Get(os.OpenFile(v.dirOf(id)+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer log.Close()
	child := must.Get(proc.Start(proc.Command{Args: []string{binary, "rehearse-child", "replica"}, Stdout: log, Stderr: log}))
	v.t.Cleanup(child.Kill)
	v.running[id] = child
	must.Do(child.Tell(map[string]any{"Dir": v.dirOf(id)}))
}

// stop waits as an operator would, except that it gives no voter time to recover from the last stop.
func (v *mixedVote) stop(number int) {
	hasty := func(ctx context.Context, id federation.ReplicaID) (api.Status, error) {
		status, err := v.client.Status(ctx, id)
		status.UptimeS += 60
		return status, err
	}
	if objections, err := preflight.AwaitStop(v.ctx, v.Manifest, v.numbered(number), hasty, 2*time.Minute); err != nil || len(objections) > 0 {
		v.t.Fatalf("replica %d cannot be stopped: %q, %v", number, objections, err)
	}
	for _, id := range v.numbered(number) {
		child := v.running[id]
		delete(v.running, id)
		if child.Stop(time.Minute); !child.Wait().Success() {
			v.t.Fatalf("%s ended with %v", v.Manifest.ReplicaName(id), child.Wait())
		}
	}
}

func (v *mixedVote) restart(number int, binary string) {
	release := strings.Fields(string(must.Get(exec.CommandContext(v.ctx, binary, "--version").Output())))[1]
	v.stop(number)
	for _, id := range v.numbered(number) {
		v.start(id, binary)
	}
	for _, id := range v.numbered(number) {
		v.await("a status with the release "+release, func() bool {
			status, err := v.client.Status(v.ctx, id)
			return err == nil && status.Release == release
		})
	}
}

func (v *mixedVote) await(what string, done func() bool) {
	for !done() {
		if pause.For(v.ctx, 50*time.Millisecond) != nil {
			v.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// sendWave has its voters choose the three options in turn.
func (v *mixedVote) sendWave(wave int) *errgroup.Group {
	voters, memo := new(errgroup.Group), sig.NewMemo(1<<10)
	for i, credential := range v.Credentials[0][wave*waveVoters:][:waveVoters] {
		config := must.Get(voter.NewConfig(v.Manifest, credential))
		config.Choices[rail], config.Lodge, config.Stay, config.Work, config.Memo = i%3, i >= waveBatch, true, timing.Slow, memo
		voters.Go(func() error {
			results, err := voter.Vote(v.ctx, config, native.Transport{Manifest: v.Manifest}, new(voter.Memory), nil)
			if err != nil || results[0].State != voter.Saved {
				return fmt.Errorf("a ballot was not saved: %v, %w", results, err)
			}
			v.mu.Lock()
			defer v.mu.Unlock()
			v.receipts = append(v.receipts, results[0].Receipt)
			return nil
		})
	}
	return voters
}

func (v *mixedVote) recount() {
	const each = waves * waveVoters / 3
	total, err := v.client.WaitSeal(v.ctx, v.Manifest.Top, rail)
	if err != nil || !slices.Equal(total.Counts, []uint64{each, each, each}) {
		v.t.Fatalf("the total is %+v, %v", total, err)
	}
	v.t.Logf("the total has come after %v", time.Since(v.Manifest.Referenda[rail].Opens))
	if report := must.Get(audit.Run(v.ctx, v.client, audit.Options{})); len(report.Findings) > 0 || len(report.Proven()) != len(v.Manifest.Offices) {
		v.t.Errorf("the audit gave %+v", report)
	}
	memo := sig.NewMemo(1 << 10)
	for _, receipt := range v.receipts {
		v.await("a receipt to be counted", func() bool {
			found, err := voter.Verify(v.ctx, v.Manifest, receipt, native.Transport{Manifest: v.Manifest}, memo)
			return err == nil && found.Standing == voter.Counted
		})
	}
}
