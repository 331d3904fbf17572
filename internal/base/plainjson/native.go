//go:build !js

package plainjson

import (
	"encoding/json"

	"referendum/internal/base/must"
)

func marshal(v any) []byte { return must.Get(json.Marshal(v)) }

func unmarshal(text []byte, into any) error { return json.Unmarshal(text, into) }
