package native

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/transport"
)

// On a slow line each dial is given up while the amendments are still on their way.
func TestAmendmentsArriveThoughTheirDialIsGivenUp(t *testing.T) {
	t.Parallel()
	f, id := federationtest.New(federationtest.Flat(5, 5)), federation.ReplicaID{}
	frozen := f.Manifest.Unamended()
	a, key := f.Amendment(id, frozen.Replica(id).Address)
	list := frozen.EncodeAmendments(a)
	must.Do(f.Manifest.Amend(list))

	dialling, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	givenUp := make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		giveUp()
		<-givenUp
		_, _ = w.Write(list)
	}))
	server.TLS = must.Get(transport.NewIdentity(f.Manifest, id, key, nil)).ServerTLS()
	server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	server.StartTLS()
	defer server.Close()

	line := Transport{Manifest: frozen, DialTCP: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, server.Listener.Addr().String())
	}}
	learned := frozen.NextAmendment()
	_, err := line.Dial(dialling, id, nil)
	close(givenUp)
	if err == nil {
		t.Fatal("a dial that was given up has succeeded")
	}
	select {
	case <-learned:
	case <-time.After(transport.GreetingTimeout):
		t.Fatal("the next dial would try the old key again")
	}
}

// An earlier dial's question is answered while this one still tries the old key.
func TestAKeyThatWasLearntMeanwhileIsNotFetchedAgain(t *testing.T) {
	t.Parallel()
	f, id := federationtest.New(federationtest.Flat(5, 5)), federation.ReplicaID{}
	frozen := f.Manifest.Unamended()
	a, key := f.Amendment(id, frozen.Replica(id).Address)
	list := frozen.EncodeAmendments(a)
	must.Do(f.Manifest.Amend(list))

	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/wanted" {
			t.Errorf("the voter loses time on %s", r.URL.Path)
		}
	}))
	server.TLS = must.Get(transport.NewIdentity(f.Manifest, id, key, nil)).ServerTLS()
	server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	server.StartTLS()
	defer server.Close()

	line := Transport{Manifest: frozen, DialTCP: func(ctx context.Context, network, _ string) (net.Conn, error) {
		must.Do(frozen.Amend(list))
		return new(net.Dialer).DialContext(ctx, network, server.Listener.Addr().String())
	}}
	if _, _, err := line.Fetch(t.Context(), id, "/wanted"); err != nil {
		t.Fatal(err)
	}
}
