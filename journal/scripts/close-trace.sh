#!/bin/bash
# Builds bin/traced from a checkout. Around the closing time it also logs each dial and each message between servers.
# close-trace.py reads the logs of a rehearsal with it. The source is left as it is.
set -e; t=$(mktemp -d)
sed '/^func (t \*turns) Send(/a\
if at := t.wall().Sub(t.manifest.Referenda[0].Closes); at > -time.Second && at < 8*time.Second && len(body) > 5 {\
  t.log.Info("sent", "to", t.manifest.ReplicaName(to), "kind", int(kind), "topic", body[1], "lane", body[5], "bytes", len(body)) }' internal/server/turn.go >$t/turn.go
sed '/^func (l \*link) dial(/a\
println(`{"msg":"dial","time":"`+time.Now().Format(time.RFC3339Nano)+`","bulk":`, l.bulk, `,"to":"`+l.peers.identity.manifest.ReplicaName(l.peer)+`"}`)' internal/transport/link.go >$t/link.go
echo "{\"Replace\": {\"$PWD/internal/server/turn.go\": \"$t/turn.go\", \"$PWD/internal/transport/link.go\": \"$t/link.go\"}}" >$t/overlay.json
go build -overlay $t/overlay.json -o "${1:-bin/traced}" ./cmd/referendum
