package server

import (
	"context"
	"errors"
	"sync"
	"time"

	"referendum/federation"
	"referendum/internal/base/fan"
	"referendum/internal/officials/setup"
	"referendum/internal/transport"
)

// amendmentWait is how long a server that has requested an amendment looks for it, before it starts without.
const amendmentWait = 3 * time.Second

var errAmended = errors.New("an amendment has given this server another key")

// learnOwnAmendment lets a server start at once with the key and address that officials have signed for it.
// Otherwise a new machine would first try the old address, and pass for the old machine's twin.
func learnOwnAmendment(ctx context.Context, dir *setup.Directory, dial transport.DialFunc) {
	if !dir.AwaitsAmendment() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, amendmentWait)
	defer cancel()
	m := dir.Manifest
	others := m.KeeperReplicas(dir.ID.Office)
	for replica := range m.Offices[dir.ID.Office].Replicas {
		if replica != dir.ID.Replica {
			others = append(others, federation.ReplicaID{Office: dir.ID.Office, Replica: replica})
		}
	}
	for range fan.Once(ctx, len(others), func(ctx context.Context, i int) (struct{}, error) {
		return struct{}{}, dial.LearnAmendmentsAsOfficial(ctx, m, others[i])
	}) {
		if !dir.AwaitsAmendment() {
			return
		}
	}
}

// An amendmentsFile keeps what a server has learned beside its manifest.
type amendmentsFile struct {
	dir *setup.Directory

	mu   sync.Mutex
	kept int // how many it has
}

// newAmendmentsFile takes a directory that has just been read.
func newAmendmentsFile(dir *setup.Directory) *amendmentsFile {
	return &amendmentsFile{dir: dir, kept: len(dir.Manifest.Amendments())}
}

// keep returns once all that was known at the call is on the disk.
func (f *amendmentsFile) keep() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	known := len(f.dir.Manifest.Amendments())
	if known == f.kept {
		return nil
	}
	if err := setup.WriteAmendments(f.dir.Manifest, f.dir.ManifestFile()); err != nil {
		return err
	}
	f.kept = known
	return nil
}

// An amendable node wants to know when its manifest has learned an amendment.
type amendable interface{ Amended() }

// followAmendments acts on each amendment that the manifest learns, by whichever way, until ctx ends.
func (s *server) followAmendments(ctx context.Context, dir *setup.Directory) {
	t, m := s.turns, dir.Manifest
	for {
		next := m.NextAmendment()
		if len(m.Amendments()) > 0 {
			t.take(t.spreadAmendments)
		}
		if err := s.amendments.keep(); err != nil {
			t.log.Error("cannot write the amendments to the disk", "error", err)
		}
		if m.Replica(dir.ID).Key != dir.Secrets.Key.Public() {
			t.fail(errAmended)
		}
		select {
		case <-ctx.Done():
			return
		case <-next:
			t.log.Info("learned of an amendment", "known", len(m.Amendments()))
		}
	}
}

// spreadAmendments runs in a turn. Voters hear of a key before the node does, and so before any signature of it.
func (t *turns) spreadAmendments(n node) {
	t.voterAmendments.Store(new(t.manifest.AmendmentsFor(t.self.Office)))
	if a, ok := n.(amendable); ok {
		a.Amended()
	}
}

// tellAmendments puts those that a voter has not had before whatever it is sent next.
func (t *turns) tellAmendments(socket *transport.WebSocket) {
	if all := t.voterAmendments.Load(); all != nil {
		socket.TellAmendments(t.manifest, *all)
	}
}
