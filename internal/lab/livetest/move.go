package livetest

import (
	"context"
	"net"
	"time"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/base/pause"
	"referendum/internal/officials/setup"
)

// Move gives a replica a new key and port by an amendment, and returns once it is ready there.
func (f *Federation) Move(id federation.ReplicaID) {
	o, listener := f.running[id].options, must.Get(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	o.Dir = f.t.TempDir()
	dir := must.Get(setup.Write(o.Dir, setup.Contents{Manifest: f.Manifest, Secrets: f.Secrets[id.Office][id.Replica], Roll: f.Rolls[id.Office], Replacement: true}))
	a := must.Get(dir.RequestAmendment(listener.Addr().String(), "", time.Now()))
	f.SignAmendment(a)

	client := remote.NewClient(f.Manifest, remote.ClientConfig{Official: true})
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	f.Kill(id)
	must.Get(client.Publish(ctx, a))
	must.Do(setup.WriteAmendments(f.Manifest, dir.ManifestFile()))
	f.start(id, o, listener)
	for {
		if status, err := client.Status(ctx, id); err == nil && status.Ready {
			return
		}
		must.Do(pause.For(ctx, 50*time.Millisecond))
	}
}
