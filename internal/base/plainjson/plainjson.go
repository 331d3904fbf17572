// Package plainjson is encoding/json for code that also runs in a browser. There it uses the browser's
// own JSON, which spares every voter the download of Go's.
//
// It takes only plain data: booleans, whole numbers below 2⁵³, strings, times, and slices, arrays, maps, pointers
// and structs of those. Each field needs a name in its tag. A browser keeps times to the millisecond.
package plainjson

// Marshal returns the JSON of plain data.
func Marshal(v any) []byte { return marshal(v) }

// Unmarshal reads JSON into what a pointer points to. That may hold no array and no unsigned number, and its maps are by number.
func Unmarshal(text []byte, into any) error { return unmarshal(text, into) }
