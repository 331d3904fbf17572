package voter

import (
	"slices"

	"referendum/federation"
)

// TestAnswer returns the option that a test code is to choose, or "" for a resident's code.
func (c *Config) TestAnswer() string {
	test, found := c.Manifest.Test()
	if !found || !slices.Equal(c.Referenda(), []int{test}) {
		return ""
	}
	return c.Manifest.Referenda[test].Options[federation.TestAnswer(c.Key.Public())]
}
