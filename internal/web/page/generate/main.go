// Command generate compiles the voting page's client into the directory that
// it is given. The same source and Go release always give the same bytes, so
// anyone can check the committed copy.
package main

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// maxSize keeps the page usable over a poor mobile connection.
const maxSize = 3_000_000

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 {
		log.Fatal("usage: generate DIRECTORY")
	}
	if err := generate(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func generate(dir string) error {
	client, err := compile()
	if err != nil {
		return err
	}
	var packed bytes.Buffer
	packer, _ := gzip.NewWriterLevel(&packed, gzip.BestCompression) // the level is valid
	_, _ = packer.Write(client)                                     // a buffer takes everything
	if err := packer.Close(); err != nil {
		return err
	}
	if packed.Len() > maxSize {
		return fmt.Errorf("the client takes %d bytes compressed, and the limit is %d", packed.Len(), maxSize)
	}
	if err := os.WriteFile(filepath.Join(dir, "client.wasm.gz"), packed.Bytes(), 0o644); err != nil {
		return err
	}
	// The loader must come from the release that compiled the client.
	root, err := goCommand("env", "GOROOT").Output()
	if err != nil {
		return err
	}
	loader, err := os.ReadFile(filepath.Join(strings.TrimSpace(string(root)), "lib", "wasm", "wasm_exec.js"))
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "wasm_exec.js"), loader, 0o644)
}

func compile() ([]byte, error) {
	scratch, err := os.MkdirTemp("", "referendum-client")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	file := filepath.Join(scratch, "client.wasm")
	build := goCommand("build", "-trimpath", "-buildvcs=false", "-ldflags=-s -w -buildid=", "-o", file, "referendum/internal/web/page/client")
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
