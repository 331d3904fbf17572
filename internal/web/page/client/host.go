//go:build js && wasm

package main

import (
	"cmp"
	"strings"
	"syscall/js"
)

// hostOf returns the host of an address in one spelling. The browser reads it, since package netip would add kilobytes to the client.
func hostOf(address string) string {
	host := strings.TrimSuffix(hostname(address), ".")
	return cmp.Or(hostname("[::ffff:"+host+"]"), host, address)
}

// hostname returns nothing for an address that the browser refuses.
func hostname(address string) string {
	defer func() { _ = recover() }()
	return js.Global().Get("URL").New("https://" + address).Get("hostname").String()
}
