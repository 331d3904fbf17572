//go:build js && wasm

package main

import (
	"syscall/js"

	"referendum/shuffle"
	"referendum/sig"
)

// An engine is the page's Engine as a shuffle.Engine.
type engine struct{ js.Value }

func (e engine) Agree(secret [32]byte, peers []sig.ExchangeKey) ([]byte, error) {
	return e.call("agree", arrayOf(secret[:]), joined(peers))
}

func (e engine) Expand(seeds []shuffle.Seed, size int) ([]byte, error) {
	return e.call("expand", joined(seeds), size)
}

func (e engine) call(method string, args ...any) ([]byte, error) {
	result, err := await(e.Call(method, args...))
	if err != nil {
		return nil, err
	}
	return bytesFrom(result), nil
}

func joined(blocks [][32]byte) js.Value {
	all := make([]byte, 0, 32*len(blocks))
	for i := range blocks {
		all = append(all, blocks[i][:]...)
	}
	return arrayOf(all)
}
