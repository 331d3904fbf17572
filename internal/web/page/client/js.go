//go:build js && wasm

package main

import (
	"context"
	"errors"
	"syscall/js"

	"referendum/internal/base/plainjson"
)

// promised makes a JavaScript function that runs work on a goroutine, where it
// may block. The promise gives work's result as plain data, or is rejected with
// a problem. It is not inlined, so that the browser compiles it once.
//
//go:noinline
func promised(work func(args []js.Value) (any, error)) js.Func {
	return js.FuncOf(func(_ js.Value, args []js.Value) any {
		executor := js.FuncOf(func(_ js.Value, settle []js.Value) any {
			go func() {
				if result, err := work(args); err != nil {
					settle[1].Invoke(plain(problemOf(err)))
				} else {
					settle[0].Invoke(plain(result))
				}
			}()
			return nil
		})
		defer executor.Release()
		return js.Global().Get("Promise").New(executor)
	})
}

// immediate makes a JavaScript function of work that never blocks.
func immediate(work func(args []js.Value) any) js.Func {
	return js.FuncOf(func(_ js.Value, args []js.Value) any { return plain(work(args)) })
}

// contextOf returns a context that ends when an AbortSignal is aborted.
func contextOf(signal js.Value) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	if signal.Get("aborted").Bool() {
		cancel()
	}
	abort := js.FuncOf(func(js.Value, []js.Value) any {
		cancel()
		return nil
	})
	signal.Call("addEventListener", "abort", abort)
	return ctx, func() {
		signal.Call("removeEventListener", "abort", abort)
		abort.Release()
		cancel()
	}
}

// await blocks until a promise is settled.
func await(promise js.Value) (value js.Value, err error) {
	settled := make(chan struct{})
	fulfilled := js.FuncOf(func(_ js.Value, args []js.Value) any {
		value = args[0]
		close(settled)
		return nil
	})
	defer fulfilled.Release()
	rejected := js.FuncOf(func(_ js.Value, args []js.Value) any {
		err = errors.New(js.Global().Call("String", args[0]).String())
		close(settled)
		return nil
	})
	defer rejected.Release()
	promise.Call("then", fulfilled, rejected)
	<-settled
	return value, err
}

// plain copies one of the types of views.go into JavaScript.
func plain(v any) js.Value { return plainjson.Value(v) }

// bytesFrom copies an ArrayBuffer or a Uint8Array.
func bytesFrom(value js.Value) []byte {
	array := js.Global().Get("Uint8Array").New(value)
	b := make([]byte, array.Length())
	js.CopyBytesToGo(b, array)
	return b
}

func arrayOf(b []byte) js.Value {
	array := js.Global().Get("Uint8Array").New(len(b))
	js.CopyBytesToJS(array, b)
	return array
}
