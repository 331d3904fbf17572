// Command visit reads a plan of package visitors as JSON, plays it, and writes the report.
package main

import (
	"encoding/json"
	"os"

	"referendum/internal/base/must"
	"referendum/internal/web/visitors"
)

func main() {
	var plan visitors.Plan
	must.Do(json.NewDecoder(os.Stdin).Decode(&plan))
	must.Do(json.NewEncoder(os.Stdout).Encode(plan.Play()))
}
