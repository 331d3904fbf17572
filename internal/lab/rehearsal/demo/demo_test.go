package demo

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"referendum/internal/lab/cores"
	"referendum/internal/lab/rehearsal/fleet"
	"referendum/voter"
	"referendum/voter/native"
)

// TestMain lets the test binary stand in for a replica.
func TestMain(m *testing.M) {
	if os.Args[len(os.Args)-1] != fleet.Role {
		m.Run()
	} else if err := fleet.Serve(context.Background(), os.Stdin); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func TestANewcomerCanVoteWithEachCredential(t *testing.T) {
	if testing.Short() {
		t.Skip("a demo runs in real time")
	}
	t.Cleanup(cores.Take())
	d, err := Start(t.Context(), Config{Dir: t.TempDir(), Open: 3 * time.Minute, Program: os.Args[:1], Problem: func(err error) { t.Error(err) }})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(d.Close)
	for _, path := range []string{"/", ResultsPath, MonitorPath} {
		answer := httptest.NewRecorder()
		if d.Pages.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, path, nil)); answer.Code != http.StatusOK {
			t.Errorf("%s answers %d", path, answer.Code)
		}
	}
	errs := make(chan error)
	var shuffled atomic.Bool
	for _, credential := range d.Credentials {
		config, err := voter.NewConfig(d.Manifest, credential)
		if err != nil || config.Choose("rail", "yes") != nil {
			t.Fatal("the credential cannot vote on the railway", err)
		}
		go func() {
			results, err := voter.Vote(t.Context(), config, native.Transport{Manifest: d.Manifest}, new(voter.Memory), nil)
			if err == nil && results[0].State != voter.Saved {
				err = fmt.Errorf("%s: %+v", credential.Code(), results)
			} else if err == nil && results[0].Receipt.Lodged == nil {
				shuffled.Store(true)
			}
			errs <- err
		}()
	}
	for range 3 * credentialsPerTown {
		if err := <-errs; err != nil {
			t.Error(err)
		}
	}
	if !shuffled.Load() {
		t.Error("all have lodged, so the demo shows no shuffle")
	}
}
