package main

import (
	"bytes"
	"os"
	"os/exec"
	"slices"
	"testing"

	"referendum/internal/base/must"
)

func TestThePageRestoresThePackedClientByteForByte(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("there is no Node")
	}
	m := parseModule(must.Get(compile(clients[0])))
	want := slices.Clone(m.preamble)
	for _, s := range m.sections {
		want = slices.Concat(want, s.head(), s.content)
	}
	script := string(must.Get(os.ReadFile("../site/unpack.js"))) + `
		import { buffer } from "node:stream/consumers";
		process.stdout.write(unpack(await buffer(process.stdin)));`
	node := exec.Command("node", "--input-type=module", "--eval", script)
	node.Stdin, node.Stderr = bytes.NewReader(pack(m)), t.Output()
	if got := must.Get(node.Output()); !bytes.Equal(got, want) {
		t.Errorf("its %d bytes differ from the %d of the module", len(got), len(want))
	}
}
