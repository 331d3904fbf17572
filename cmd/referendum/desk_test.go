package main

import (
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
)

func TestEveryOfficialsCommandPassesTheGate(t *testing.T) {
	hellos, spec := make(chan []string, 1000), federationtest.Flat(30, 30)
	spec.Address = func(federation.ReplicaID) string {
		listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		t.Cleanup(func() { listener.Close() })
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				_ = tls.Server(conn, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
					hellos <- hello.SupportedProtos
					return nil, net.ErrClosed
				}}).HandshakeContext(t.Context())
				conn.Close()
			}
		}()
		return listener.Addr().String()
	}
	f, s := federationtest.New(spec), newShell(t)
	key, question := f.Rolls[0].Key(0), " --referendum "+f.Manifest.Referenda[0].ID
	s.write("manifest", string(f.Manifest.Encode()))
	s.write("pollbook.csv", fmt.Sprintf("id,name,key\n1,Ann,%x\n", key[:]))
	for _, command := range []string{"voted 1 --office M0", "list voted --office M0" + question, "recover M0" + question} {
		s.try("referendum " + command + " --timeout 2s")
		for first := true; first || len(hellos) > 0; first = false {
			if offered := <-hellos; !slices.ContainsFunc(offered, func(protocol string) bool { return strings.Contains(protocol, "official") }) {
				t.Fatalf("%s offers %q", command, offered)
			}
		}
	}
}

func TestAFailedInitLeavesNothing(t *testing.T) {
	f, s := federationtest.New(federationtest.Flat(3000, 30)), newShell(t)
	s.write("manifest", string(f.Manifest.Encode()))
	s.write("roll", string(f.Rolls[0].Encode()))
	s.write("secrets", string(f.Secrets[0][0].Encode()))
	line := fmt.Sprintf("referendum init replica --secrets secrets --roll roll --fingerprint=%x", f.Manifest.Hash[:16])
	if printed, _ := s.try("ulimit -f 50; " + line); !strings.Contains(printed, "too large") {
		t.Fatalf("the disk was not full: %s", printed)
	}
	s.run(line)
}

func TestAnArchiveOfAnotherVoteIsAWrongFileToAllButTheAudit(t *testing.T) {
	s := newShell(t)
	s.run("mkdir archive")
	s.write("archive/format", "referendum archive 1\n")
	s.write("archive/manifest", string(federationtest.New(federationtest.Flat(30, 30)).Frozen))
	s.write("manifest", string(federationtest.New(federationtest.Flat(31, 30)).Frozen))
	for command, want := range map[string]int{"audit": exitAuditWrong, "results --archive": exitFailure, "verify manifest --archive": exitFailure} {
		if printed, status := s.try("referendum " + command + " archive --manifest manifest"); status != want || !strings.Contains(printed, "the archive's manifest is") {
			t.Errorf("%s exits with %d: %s", command, status, printed)
		}
	}
}

func TestAnAnswerThatCannotBePrintedIsAFailure(t *testing.T) {
	s := newShell(t)
	s.write("manifest", string(federationtest.New(federationtest.Flat(30, 30)).Frozen))
	s.write("list.csv", "id,name,office\n1,Ann,A\n")
	for _, command := range []string{"manifest show", "manifest keys M0", "roll check list.csv"} {
		if !s.succeeds("referendum "+command) || s.succeeds("referendum "+command+" >/dev/full") {
			t.Errorf("%s exits alike whether or not it could print", command)
		}
	}
}
