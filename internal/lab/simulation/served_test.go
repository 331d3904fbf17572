package simulation_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/lab/simulation"
	"referendum/internal/server/public"
)

// served is what the replicas of a simulation that has ended publish, for the real audit to read.
type served struct {
	manifest *federation.Manifest
	handlers [][]*public.Handler // by office
}

// servedBy leaves out one replica, which shows an auditor nothing.
func servedBy(t *testing.T, s *simulation.Simulation, but federation.ReplicaID) api.Source {
	source, lock := served{s.Manifest, make([][]*public.Handler, len(s.Offices))}, new(sync.Mutex)
	for office, machines := range s.Offices {
		rollFile := filepath.Join(t.TempDir(), "roll")
		if roll := s.Federation.Rolls[office]; roll != nil {
			if err := os.WriteFile(rollFile, roll.Encode(), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		for i, m := range machines {
			if m.ID == but {
				continue
			}
			node := simulation.NodeOn(m)
			handler := public.NewHandler(public.Config{Signer: s.Federation.Signer(office, i), RollFile: rollFile, Source: node, Lock: lock})
			t.Cleanup(handler.Close)
			source.handlers[office] = append(source.handlers[office], handler)
		}
	}
	return source
}

func (s served) Manifest() *federation.Manifest { return s.manifest }

func (s served) Read(ctx context.Context, office int, read func(api.Reader) error) (err error) {
	for _, handler := range s.handlers[office] {
		err = read(api.Reader{Manifest: s.manifest, Office: office, Get: func(name string, _ int) ([]byte, error) {
			answer := httptest.NewRecorder()
			if handler.ServeHTTP(answer, httptest.NewRequestWithContext(ctx, http.MethodGet, api.Prefix+name, nil)); answer.Code != http.StatusOK {
				return nil, api.ErrNotFound
			}
			return answer.Body.Bytes(), nil
		}})
		if err == nil {
			break
		}
	}
	return err
}
