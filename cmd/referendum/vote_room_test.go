package main

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/base/pause"
	"referendum/internal/lab/livetest"
	"referendum/internal/transport"
	"referendum/voter"
	"referendum/voter/native"
)

func TestThePackageAndTheCommandWaitForTheirTurn(t *testing.T) {
	f, billboard, fill := livetest.StartWithRoom(t, federation.DraftReferendum{ID: "rail", Question: "Rail?"})
	defer func(usual http.RoundTripper) { transport.Web = usual }(transport.Web)
	transport.Web = billboard.Client().Transport
	fill(true)

	config, _ := voter.NewConfig(f.Manifest, f.Resident())
	config.Choices[0], config.Room = 1, native.Room(t.Context(), f.Manifest)
	config.Room.Look(t.Context())
	var stages []voter.Stage
	results, err := voter.Vote(t.Context(), config, native.Transport{Manifest: f.Manifest}, new(voter.Memory), func(p voter.Progress) {
		if stages = append(stages, p.Stage); len(stages) == 1 {
			fill(false)
		}
	})
	if err != nil || stages[0] != voter.AwaitingTurn || results[0].State != voter.Held {
		t.Errorf("got %v and %+v after %v", err, results, stages)
	}

	// The command does not wait for its first look, and a healthy office would be quicker than that.
	fill(true)
	for replica := range f.Manifest.Offices[livetest.Home].Replicas {
		f.Kill(federation.ReplicaID{Office: livetest.Home, Replica: replica})
	}
	said := must.Get(os.Create(filepath.Join(t.TempDir(), "stderr")))
	defer func(usual *os.File) { os.Stderr, _ = usual, said.Close() }(os.Stderr)
	os.Stderr = said
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	hasSaid := func() bool {
		return strings.Contains(string(must.Get(os.ReadFile(said.Name()))), "calls voters in turn")
	}
	go func() {
		defer stop()
		for !hasSaid() && pause.For(ctx, 50*time.Millisecond) == nil {
		}
	}()
	run(ctx, []string{"vote", "--manifest", f.ManifestFile, "--code", f.Resident().Code(), "--wallet", filepath.Join(t.TempDir(), "wallet"), "rail=yes"})
	if <-ctx.Done(); !hasSaid() {
		t.Error("the command has not told of the waiting room")
	}
}
