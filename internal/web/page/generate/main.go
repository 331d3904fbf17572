// Command generate compiles the voting page's clients into the directory that
// it is given. The same source and Go release always give the same bytes, so
// anyone can check the committed copy.
package main

import (
	"flag"
	"fmt"
	"go/version"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/andybalholm/brotli"
	"golang.org/x/sync/errgroup"

	"referendum/internal/web/static"
)

// A client is one build of the page's client.
type client struct{ name, tags string }

// Every voter waits for the first. The second can also check a count.
var clients = []client{{"casting", "casting"}, {"whole", ""}}

var quick = flag.Bool("quick", false, "compress in a moment and not in half a minute, for tests")

func main() {
	log.SetFlags(0)
	if flag.Parse(); flag.NArg() != 1 {
		log.Fatal("usage: generate [-quick] DIRECTORY")
	}
	var group errgroup.Group
	for _, c := range clients {
		group.Go(func() error { return writeClient(flag.Arg(0), c) })
	}
	group.Go(func() error { return writeLoader(flag.Arg(0)) })
	if err := group.Wait(); err != nil {
		log.Fatal(err)
	}
}

func writeClient(dir string, c client) error {
	compiled, err := compile(c)
	if err != nil {
		return err
	}
	m := parseModule(compiled)
	memory := m.memory()
	if version.Lang(runtime.Version()) == knownLayout {
		blankTraceTables(memory)
	}
	m.setMemory(memory)
	quality := brotli.BestCompression
	if *quick {
		quality = brotli.BestSpeed
	}
	return os.WriteFile(filepath.Join(dir, c.name+".client.br"), static.Brotli(pack(m), quality), 0o644)
}

// writeLoader names the Go release in the loader's first line, so that anyone can build the same bytes.
func writeLoader(dir string) error {
	// The loader must come from the release that compiled the client.
	root, err := goCommand("env", "GOROOT").Output()
	if err != nil {
		return err
	}
	loader, err := os.ReadFile(filepath.Join(strings.TrimSpace(string(root)), "lib", "wasm", "wasm_exec.js"))
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "wasm_exec.js"), fmt.Appendf(nil, "// From %s.\n%s", runtime.Version(), loader), 0o644)
}

func compile(c client) ([]byte, error) {
	scratch, err := os.MkdirTemp("", "referendum-client")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	file := filepath.Join(scratch, "client.wasm")
	// The small functions of packages wire and time are called everywhere. If those are not inlined, a client takes 9 and 6 kB less.
	build := goCommand("build", "-trimpath", "-buildvcs=false", "-tags="+c.tags, "-gcflags=referendum/wire=-l", "-gcflags=time=-l",
		"-ldflags=-s -w -buildid=", "-o", file, "referendum/internal/web/page/client")
	if err := build.Run(); err != nil {
		return nil, err
	}
	return os.ReadFile(file)
}

func goCommand(args ...string) *exec.Cmd {
	command := exec.Command("go", args...)
	command.Env = append(os.Environ(), "GOOS=js", "GOARCH=wasm", "GOFLAGS=", "GOEXPERIMENT=", "GOWASM=")
	command.Stderr = os.Stderr
	return command
}
