// Package livetest runs a small federation as real processes, for the tests of
// voters' programs. A test closes the vote when it is ready to, by moving the
// replicas' clocks, so that no test races a deadline.
package livetest

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/officials/setup"
	"referendum/internal/room"
	"referendum/protocol"
)

const (
	// Home is the office at which everybody votes. It has a parent, and siblings at which nobody votes.
	Home = 0
	// Batch is how many voters start a batch, unless runs have lately lost many. Five can drop out of it.
	Batch = 25

	electorate = 5000
	villagers  = 300
	voting     = 12 * time.Hour
)

// A Federation is the running replicas of a few offices.
type Federation struct {
	*federationtest.Federation
	ManifestFile string
	// Certificate is the one that replicas show to browsers.
	Certificate tls.Certificate

	t       testing.TB
	running map[federation.ReplicaID]child
	used    atomic.Int64 // credentials
}

// A child is a replica's process, and the pipe by which its clock is moved.
type child struct {
	*exec.Cmd
	clock   io.Writer
	address *net.TCPAddr // on which it listens
	options options
}

// Start starts a federation whose referenda are open, and stops it after the test. Nobody can lodge in it.
func Start(t testing.TB, referenda ...federation.DraftReferendum) *Federation {
	return startWith(t, federationtest.Flat(electorate, 1), federation.Mixing{Patience: 5 * time.Second}, nil, referenda)
}

// StartLodging is Start with empty pools. A voter without company lodges at once, until [Federation.Bustle] is called.
func StartLodging(t testing.TB, referenda ...federation.DraftReferendum) *Federation {
	return StartLodgingUnder(t, federation.Version, referenda...)
}

// StartLodgingUnder is StartLodging with a manifest of some version.
func StartLodgingUnder(t testing.TB, version int, referenda ...federation.DraftReferendum) *Federation {
	spec := federationtest.Flat(electorate, 1)
	spec.Version = version
	return startWith(t, spec, federation.Mixing{Patience: voting / 2}, nil, referenda)
}

// StartVillage is Start for a small Home with empty pools, the default patience and three holders.
func StartVillage(t testing.TB, referenda ...federation.DraftReferendum) *Federation {
	return StartVillageUnder(t, federation.Version, referenda...)
}

// StartVillageUnder is StartVillage with a manifest of some version.
func StartVillageUnder(t testing.TB, version int, referenda ...federation.DraftReferendum) *Federation {
	spec := federationtest.Flat(villagers, 1, 1)
	spec.Version = version
	return StartAmong(t, spec, referenda...)
}

// StartAmong is StartVillage for any offices, of which the first is Home. Only those near enough to matter to it run.
func StartAmong(t testing.TB, spec federationtest.Spec, referenda ...federation.DraftReferendum) *Federation {
	return startWith(t, spec, federation.Mixing{Patience: federation.DefaultMixing().Patience}, nil, referenda)
}

// A Proxy takes over a replica's address in the manifest, and passes its connections on to another.
type Proxy func(front *net.TCPListener, replica net.Addr)

// StartBehind is Start with a proxy before each replica of Home.
func StartBehind(t testing.TB, proxy Proxy, referenda ...federation.DraftReferendum) *Federation {
	return startWith(t, federationtest.Flat(electorate, 1), federation.Mixing{Patience: time.Second}, proxy, referenda)
}

// StartWithRoom is StartVillage with a waiting room, whose billboard it serves over HTTPS. It returns that server, and a function that
// fills Home's waiting room with a sheet that calls nobody who is there now, or that calls everybody.
func StartWithRoom(t testing.TB, referenda ...federation.DraftReferendum) (f *Federation, billboard *httptest.Server, fill func(full bool)) {
	handler := new(room.Billboard)
	billboard = httptest.NewTLSServer(handler)
	t.Cleanup(billboard.Close)
	spec := federationtest.Flat(villagers, 1, 1)
	spec.WaitingRoom = billboard.URL + "/" + room.FileName
	f = StartAmong(t, spec, referenda...)
	handler.Manifest = f.Manifest
	return f, billboard, func(full bool) {
		sheet := protocol.Sheet{At: time.Now(), Pace: time.Second, Usual: time.Second, Life: time.Hour}
		if full {
			sheet.Lag = 10 * time.Minute
		}
		signed := f.Signer(Home, 0).Statement(protocol.PurposeSheet, sheet.Body())
		signed.Signatures = append(signed.Signatures, f.Signer(Home, 1).Statement(protocol.PurposeSheet, sheet.Body()).Signatures...)
		must.Do(must.Get(billboard.Client().Post(spec.WaitingRoom, "", bytes.NewReader(signed.Append(nil)))).Body.Close())
	}
}

// withHelpers adds the parents, relays and keepers of some offices.
func withHelpers(m *federation.Manifest, offices ...int) []int {
	all := slices.Clone(offices)
	for _, office := range offices {
		all = slices.Concat(all, m.Ancestors(office), m.Offices[office].Keepers)
		for _, relay := range m.Offices[office].Relays {
			all = append(all, relay.Office)
		}
	}
	return all
}

func startWith(t testing.TB, spec federationtest.Spec, mixing federation.Mixing, proxy Proxy, referenda []federation.DraftReferendum) *Federation {
	dir, listeners := t.TempDir(), map[federation.ReplicaID]*net.TCPListener{}
	mixing.Batch, mixing.Floor, mixing.LastCall = Batch, federation.MinFloor, time.Minute
	spec.Mixing = mixing
	opens := time.Now().Truncate(time.Second) // any earlier, and the offices would have lost time to make up
	for _, r := range referenda {
		r.Opens, r.Closes = cmp.Or(r.Opens, opens), cmp.Or(r.Closes, opens.Add(voting))
		spec.Referenda = append(spec.Referenda, r)
	}
	spec.Address = func(id federation.ReplicaID) string {
		listeners[id] = must.Get(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		return listeners[id].Addr().String()
	}
	f := &Federation{Federation: federationtest.New(spec), ManifestFile: filepath.Join(dir, "manifest"), t: t, running: map[federation.ReplicaID]child{}}
	write(f.ManifestFile, f.Frozen)
	o := options{CertFile: filepath.Join(dir, "cert"), KeyFile: filepath.Join(dir, "key")}
	f.Certificate = writeCertificate(o.CertFile, o.KeyFile)
	near := withHelpers(f.Manifest, withHelpers(f.Manifest, Home)...)
	for id, listener := range listeners {
		if !slices.Contains(near, id.Office) {
			t.Cleanup(func() { listener.Close() }) // until then it is silent
			continue
		}
		o.Dir = filepath.Join(dir, fmt.Sprint(id.Office, "-", id.Replica))
		must.Get(setup.Write(o.Dir, setup.Contents{Manifest: f.Manifest, Secrets: f.Secrets[id.Office][id.Replica], Roll: f.Rolls[id.Office]}))
		if front := listener; proxy != nil && id.Office == Home {
			listener = must.Get(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
			proxy(front, listener.Addr())
		}
		f.start(id, o, listener)
	}
	return f
}

func (f *Federation) start(id federation.ReplicaID, o options, listener *net.TCPListener) {
	defer listener.Close()
	socket := must.Get(listener.File())
	defer socket.Close()
	process := exec.Command(must.Get(os.Executable()))
	process.Env = append(os.Environ(), optionsVariable+"="+string(must.Get(json.Marshal(o))))
	process.ExtraFiles, process.Stderr = []*os.File{socket}, os.Stderr
	stdin := must.Get(process.StdinPipe())
	if err := process.Start(); err != nil {
		f.t.Fatal(err)
	}
	f.running[id] = child{process, stdin, listener.Addr().(*net.TCPAddr), o}
	f.t.Cleanup(func() {
		stdin.Close()
		spared := f.running[id].Cmd == process
		if err := process.Wait(); err != nil && spared {
			f.t.Errorf("replica %s: %v", filepath.Base(o.Dir), err)
		}
	})
}

// Kill ends a replica for good, as a crash does.
func (f *Federation) Kill(id federation.ReplicaID) {
	must.Do(f.running[id].Process.Kill())
	delete(f.running, id)
}

// CutPower kills all replicas of an office, calls meanwhile, and starts them again from their disks.
func (f *Federation) CutPower(office int, meanwhile func()) {
	killed := map[federation.ReplicaID]child{}
	for id, replica := range f.running {
		if id.Office == office {
			killed[id] = replica
			f.Kill(id)
			must.Get(replica.Process.Wait())
		}
	}
	meanwhile()
	for id, replica := range killed {
		f.start(id, replica.options, must.Get(net.ListenTCP("tcp", replica.address)))
	}
}

// writeCertificate borrows the certificate that package httptest has for 127.0.0.1.
func writeCertificate(certFile, keyFile string) tls.Certificate {
	lender := httptest.NewTLSServer(nil)
	defer lender.Close()
	certificate := lender.TLS.Certificates[0]
	write(certFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}))
	write(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must.Get(x509.MarshalPKCS8PrivateKey(certificate.PrivateKey))}))
	return certificate
}

// CloseVote moves every replica's clock past the close.
func (f *Federation) CloseVote() { f.SetAhead(voting) }

// SetAhead sets every replica's clock so far ahead of the true time.
func (f *Federation) SetAhead(by time.Duration) {
	for _, replica := range f.running {
		must.Get(fmt.Fprintln(replica.clock, by))
	}
}

// Resident returns a credential of Home that nobody has used yet.
func (f *Federation) Resident() federation.Credential { return f.Credentials[Home][f.used.Add(1)] }

func write(path string, content []byte) { must.Do(os.WriteFile(path, content, 0o600)) }
