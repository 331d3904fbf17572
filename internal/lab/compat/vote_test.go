package compat

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/officials/failure"
	"referendum/internal/officials/setup"
	"referendum/internal/server"
	"referendum/record"
	"referendum/sig"
	"referendum/voter"
	"referendum/voter/native"
)

// The vote in every set. NORTH and SOUTH each had one batch, in which everybody
// answered both questions alike. ISLE never ran. The set was taken after rail
// had closed and while park was open. From 0.9.0 on, a floor of others lodged before each batch.
const (
	rail, park     = 0, 1
	yes, no, blank = 0, 1, 2

	residentsPerTown = 100 // before 0.9.0, 40
	lodgersPerTown   = 20  // whose letters follow those of the batch
	votersPerTown    = 25

	// Lines of NORTH's letters.
	finishedVoter   = 0                 // has both receipts
	unfinishedVoter = 1                 // sent a vector, and never learnt how the run ended
	heldVoter       = votersPerTown     // lodged first, and left with the word that the ballots are held
	lodgedVoter     = votersPerTown + 1 // stayed for both receipts
	// In SOUTH's letters, the voter who jammed the first run.
	jammer = 0
)

var (
	running = []string{"NORTH", "SOUTH", "LV"}
	// The voters choose these in turn, by the line of their letter.
	choices = []int{yes, yes, yes, no, blank}
	// What both towns cast, less the jammer, with the unfinished voter and without.
	countedWith, countedWithout = []uint64{29, 10, 10}, []uint64{28, 10, 10}
	// The same with the unfinished voter and the lodgers.
	countedWithLodgers = []uint64{53, 18, 18}
)

// A vote is a set's directory, and its replicas if they run.
type vote struct {
	t   *testing.T
	ctx context.Context
	dir string
	m   *federation.Manifest

	walletVersion byte // of the unfinished wallet, before a visit saved it anew

	listeners map[string]net.Listener // by the manifest's address
	ahead     atomic.Int64            // how far the replicas' clocks are from this machine's
	client    *remote.Client
	stop      func()
}

func openVote(t *testing.T, dir string) *vote {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return &vote{t: t, ctx: ctx, dir: dir, m: must.Get(setup.ReadManifest(filepath.Join(dir, "manifest")))}
}

func (v *vote) path(names ...string) string {
	return filepath.Join(v.dir, filepath.Join(names...))
}

func (v *vote) read(names ...string) []byte { return must.Get(os.ReadFile(v.path(names...))) }

func (v *vote) office(id string) int { return must.Get(setup.FindOffice(v.m, id)) }

func (v *vote) replicaDir(office string, replica int) string {
	return v.path(office, fmt.Sprint("replica-", replica))
}

// setClocks lets a stored vote run on its own dates, whatever today's is.
func (v *vote) setClocks(to time.Time) { v.ahead.Store(int64(time.Until(to))) }

// start runs the replicas in this process, on loopback ports.
func (v *vote) start(at time.Time) {
	v.setClocks(at)
	v.listeners = map[string]net.Listener{}
	var all []server.Options
	for _, office := range running {
		for i, replica := range v.m.Offices[v.office(office)].Replicas {
			v.listeners[replica.Address] = must.Get(net.Listen("tcp", "127.0.0.1:0"))
			all = append(all, server.Options{
				Dir: v.replicaDir(office, i), Listener: v.listeners[replica.Address], Dial: v.dial, SharedProcess: true,
				EndsOldVote: true, Wall: func() time.Time { return time.Now().Add(time.Duration(v.ahead.Load())) },
				Log: slog.New(slog.NewTextHandler(v.t.Output(), nil)),
			})
		}
	}
	ctx, cancel := context.WithCancel(v.ctx)
	var replicas sync.WaitGroup
	for _, options := range all {
		replicas.Go(func() {
			if err := server.Run(ctx, options); err != nil {
				v.t.Errorf("%s: %v", options.Dir, err)
			}
		})
	}
	v.client = remote.NewClient(v.m, remote.ClientConfig{Dial: v.dial, Patience: time.Minute})
	v.stop = func() {
		v.client.Close()
		cancel()
		replicas.Wait()
	}
	v.t.Cleanup(v.stop)
}

func (v *vote) dial(ctx context.Context, network, address string) (net.Conn, error) {
	listener := v.listeners[address]
	if listener == nil {
		return nil, fmt.Errorf("nothing runs at %s", address)
	}
	return new(net.Dialer).DialContext(ctx, network, listener.Addr().String())
}

func (v *vote) transport() native.Transport { return native.Transport{Manifest: v.m, DialTCP: v.dial} }

// credentials reads a town's letters.
func (v *vote) credentials(town string) (all []federation.Credential) {
	for _, letter := range must.Get(csv.NewReader(bytes.NewReader(v.read(town, "voters", "letters.csv"))).ReadAll())[1:] {
		all = append(all, must.Get(federation.ParseCredential(letter[len(letter)-1])))
	}
	return all
}

// config is that of a voter who has not chosen yet.
func (v *vote) config(town string, line int) voter.Config {
	return must.Get(voter.NewConfig(v.m, v.credentials(town)[line]))
}

// signIsleFailed adds officials' signatures to those in the file, if one is named.
func (v *vote) signIsleFailed(referendum int, file string, officials ...string) *record.Declaration {
	var keys []sig.PrivateKey
	for _, name := range officials {
		keys = append(keys, must.Get(setup.ReadKey(v.path(name+".key"))))
	}
	d := must.Get(record.NewDeclaration(v.m, referendum, v.office("ISLE"), "Flooded"))
	must.Do(setup.SignDocuments(v.m, setup.Signers{Keys: keys}, file, &d.Document))
	return d
}

// closeAndSeal moves the clocks past a close, and returns the total.
func (v *vote) closeAndSeal(referendum int) *record.SignedSeal {
	v.setClocks(v.m.Referenda[referendum].Closes.Add(time.Minute))
	d := v.signIsleFailed(referendum, "", "chair", "clerk")
	for {
		// The parent refuses until it has seen its own clocks pass the close.
		if filling, err := failure.Submit(v.ctx, v.m, v.client, d); !errors.Is(err, api.ErrRefused) {
			must.Get(filling, err)
			for _, town := range running[:2] {
				must.Get(v.client.WaitSeal(v.ctx, v.office(town), referendum))
			}
			return must.Get(v.client.WaitSeal(v.ctx, v.m.Top, referendum))
		}
	}
}
