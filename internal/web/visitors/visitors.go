// Package visitors plays many browsers for the benchmarks of the web servers. They run in processes
// of their own, so that the server has all of its open files, and its CPU can be told from theirs.
package visitors

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// patience is how long a visitor waits for a file, as an open page of results does.
const patience = 30 * time.Second

// A Plan says who comes when. Each visitor has a connection of its own, and keeps it until the server closes it.
type Plan struct {
	URL         string
	Certificate []byte // the server's in DER, if it has one
	// Pages has the paths of each page, of which visitors take one in turn. The first path is fetched first, and the rest together.
	Pages    [][]string
	Visitors int
	Over     time.Duration // in which they come, evenly, and after which each fetches its page again
	Rounds   int
	// Network is the second byte of the visitors' addresses. Each has one of its own on loopback, since one address has too few ports.
	Network byte
}

// A Report says how they fared.
type Report struct {
	Waits    []time.Duration // for each whole page, from when it was due
	Failures []string
	Bytes    int64
}

// Play carries out a plan in this process.
func (p *Plan) Play() *Report {
	var (
		mu       sync.Mutex
		report   Report
		visiting sync.WaitGroup
	)
	trusted, began := x509.NewCertPool(), time.Now()
	if certificate, err := x509.ParseCertificate(p.Certificate); err == nil {
		trusted.AddCert(certificate)
	}
	for i := range p.Visitors {
		due := began.Add(p.Over * time.Duration(i) / time.Duration(p.Visitors))
		time.Sleep(time.Until(due))
		visiting.Go(func() {
			v := newVisitor(p.URL, p.Pages[i%len(p.Pages)], net.IPv4(127, p.Network, byte(i>>8), byte(i)), trusted)
			for range p.Rounds {
				time.Sleep(time.Until(due))
				size, err := v.fetchPage(due.Add(patience))
				mu.Lock()
				report.Waits, report.Bytes = append(report.Waits, time.Since(due)), report.Bytes+size
				if err != nil {
					report.Failures = append(report.Failures, err.Error())
				}
				mu.Unlock()
				due = due.Add(p.Over)
			}
		})
	}
	visiting.Wait()
	return &report
}

type visitor struct {
	client http.Client
	files  []file
}

type file struct {
	url, tag string
	size     int64 // as last sent
}

func newVisitor(site string, paths []string, from net.IP, trusted *x509.CertPool) *visitor {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}
	transport := &http.Transport{DialContext: dialer.DialContext, TLSClientConfig: &tls.Config{RootCAs: trusted}, ForceAttemptHTTP2: true}
	v := &visitor{client: http.Client{Transport: transport}}
	for _, path := range paths {
		v.files = append(v.files, file{url: site + path})
	}
	return v
}

func (v *visitor) fetchPage(until time.Time) (size int64, _ error) {
	ctx, cancel := context.WithDeadline(context.Background(), until)
	defer cancel()
	if err := v.fetch(ctx, &v.files[0]); err != nil {
		return 0, err
	}
	var rest errgroup.Group
	for i := 1; i < len(v.files); i++ {
		rest.Go(func() error { return v.fetch(ctx, &v.files[i]) })
	}
	err := rest.Wait()
	for _, f := range v.files {
		size += f.size
	}
	return size, err
}

func (v *visitor) fetch(ctx context.Context, f *file) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, f.url, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Accept-Encoding", "gzip, deflate, br, zstd")
	request.Header.Set("Accept-Language", "en-GB,en;q=0.9")
	if f.tag != "" {
		request.Header.Set("If-None-Match", f.tag)
	}
	response, err := v.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK && response.StatusCode != http.StatusNotModified {
		return fmt.Errorf("%s: %s", f.url, response.Status)
	}
	f.tag = response.Header.Get("ETag")
	f.size, err = io.Copy(io.Discard, response.Body)
	return err
}
