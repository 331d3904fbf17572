package narrow

import (
	"flag"
	"io"
	"net"
	"os/exec"
	"testing"

	"referendum/internal/base/must"
)

var apart = flag.Bool("apart", false, "this process was started by a test, in a namespace of its own")

func TestTheMachinesOwnNetworkIsLeftAlone(t *testing.T) {
	if IsApart() {
		t.Skip("this machine has no network of its own")
	}
	if Limit(t.Context(), nil) == nil {
		t.Error("it set rules outside a namespace of its own")
	}
}

func TestALinkHasThePacketsOfItsPortAndOfItsDials(t *testing.T) {
	if !*apart {
		if _, err := run(t.Context(), "", "nft", "--version"); err != nil || exec.CommandContext(t.Context(), "unshare", "-rn", "true").Run() != nil {
			t.Skip("this needs nft, and namespaces")
		}
		if err := Apart(t.Context(), "-apart", "-test.run", t.Name()); err != nil {
			t.Fatal(err)
		}
		return
	}
	const wide, packets = 1_000_000, 200
	links := []Link{{"called", 9001, Source(0), wide}, {"caller", 9002, Source(1), wide}, {"idle", 9003, Source(2), wide}, {"thin", 9004, Source(3), 200}}
	if err := Limit(t.Context(), links); err != nil {
		t.Fatal(err)
	}
	send := func(from net.IP, to string) {
		port := must.Get(new(net.ListenConfig).Listen(t.Context(), "tcp", to))
		defer port.Close()
		conn := must.Get((&net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}).DialContext(t.Context(), "tcp", to))
		go func() {
			defer conn.Close()
			must.Get(conn.Write(make([]byte, packets*1220)))
		}()
		if n := must.Get(io.Copy(io.Discard, must.Get(port.Accept()))); n != packets*1220 {
			t.Errorf("%d bytes came", n)
		}
	}
	send(Source(1).AsSlice(), "127.0.0.1:9001")
	send(nil, "127.0.0.1:9004")
	for _, got := range must.Get(Count(t.Context(), links)) {
		if (got.Carried >= packets) == (got.Replica == "idle") || (got.Dropped > 0) != (got.Replica == "thin") {
			t.Errorf("%+v", got)
		}
	}
}
