#!/bin/bash
# build.sh CHECKOUT BINARY: builds a copy of the program that writes a line to $TALLY for each message that it sends.
set -e
copy=$(mktemp -d) binary=$(realpath -m "$2")
trap 'rm -r "$copy"' EXIT
cd "$1"
cp internal/transport/{peerconn,websocket}.go "$copy"
sed -i 's/^\tc.queue(parcel{head: head\[:\], body: body, urgent: true})/\ttally(c, Message{Body: body})\n&/; s/^\thead := messageHead(m, isAnswer)/\ttally(c, m)\n&/' "$copy/peerconn.go"
sed -i 's/^\t\td.add(m, w.side.ClientSide())/\t\ttallyFrame(w, m)\n&/' "$copy/websocket.go"
cat >"$copy/tally.go" <<'GO'
package transport

import (
	"fmt"
	"os"
	"time"

	"referendum/internal/node/host"
)

var tallies, _ = os.OpenFile(os.Getenv("TALLY"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)

func tally(c *peerConn, m Message) {
	link := "between"
	if c.link.peer.Office == c.link.peers.identity.self.Office {
		link = "within"
	}
	if c.link.bulk {
		link += "-bulk"
	}
	keep := 24
	if m.Kind == host.KindReplica || m.Kind == host.KindLog {
		keep = 400
	}
	fmt.Fprintf(tallies, "%d %s %s %s %d %d %x-\n", time.Now().UnixMicro(), c.tls.LocalAddr(), c.tls.RemoteAddr(), link, m.Kind, len(m.Body), m.Body[:min(len(m.Body), keep)])
}

func tallyFrame(w *WebSocket, m message) {
	link := "from-voter"
	if w.isDoors() {
		link = "to-voter"
	}
	fmt.Fprintf(tallies, "%d %s %s %s %d %d %x-\n", time.Now().UnixMicro(), w.tls.LocalAddr(), w.tls.RemoteAddr(), link, m.op, len(m.body), m.body[:min(len(m.body), 2)])
}
GO
python3 - "$copy" >"$copy/overlay.json" <<'PY'
import json, os, sys
print(json.dumps({"Replace": {f"{os.getcwd()}/internal/transport/{n}": f"{sys.argv[1]}/{n}" for n in ("peerconn.go", "websocket.go", "tally.go")}}))
PY
go build -overlay "$copy/overlay.json" -o "$binary" ./cmd/referendum
