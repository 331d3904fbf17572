package server

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"referendum/internal/base/must"
)

// writeCertificate writes a certificate for a name, and its key, into one file.
func writeCertificate(file, name string) {
	key := must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{DNSNames: []string{name}, NotAfter: time.Now().Add(time.Hour)}
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must.Get(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))})
	text = append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must.Get(x509.MarshalPKCS8PrivateKey(key))})...)
	must.Do(os.WriteFile(file, text, 0o600))
}

func TestASignalRenewsTheCertificateAndABrokenOneChangesNothing(t *testing.T) {
	file, reload := filepath.Join(t.TempDir(), "browsers.pem"), make(chan os.Signal)
	writeCertificate(file, "old.example")
	r := newCluster(t).start(0, 0, func(o *Options) { o.CertFile, o.KeyFile, o.Reload = file, file, reload })
	voter, _ := r.dial()
	expectAfterSignal := func(want string) {
		t.Helper()
		reload <- syscall.SIGHUP
		reload <- syscall.SIGHUP // which is taken only once the first has been acted on
		conn := must.Get(tls.Dial("tcp", r.replica.Address, &tls.Config{InsecureSkipVerify: true}))
		defer conn.Close()
		if shown := conn.ConnectionState().PeerCertificates[0].DNSNames[0]; shown != want {
			t.Errorf("a browser is shown %s, want %s", shown, want)
		}
	}
	expectAfterSignal("old.example")
	writeCertificate(file, "new.example")
	expectAfterSignal("new.example")
	must.Do(os.WriteFile(file, []byte("half written"), 0o600))
	expectAfterSignal("new.example")
	if !strings.Contains(r.log.String(), "keeping the earlier certificate") {
		t.Errorf("the log does not tell of the broken file:\n%s", r.log.String())
	}
	_ = voter.Send([]byte("still served"))
	r.expect("frame still served")
}
