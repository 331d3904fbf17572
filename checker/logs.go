package main

import (
	"encoding/base64"
	"encoding/hex"
	"io/fs"
	"regexp"
	"slices"
	"strings"
)

var (
	spelledKey = regexp.MustCompile(`[0-9a-fA-F]{64}|[0-9A-Za-z+/_-]{43}`)
	ipAndPort  = regexp.MustCompile(`\b\d+\.\d+\.\d+\.\d+:\d+\b`)
	countField = regexp.MustCompile(`(?i)\b(choices?|counts|options?)"?[=:]`)
)

// readLogs checks the replicas' logs for choices and voters' addresses, and
// keeps whatever in them could be a token.
func (c *checker) readLogs(dirs []fs.FS) error {
	c.logKeys = map[key]place{}
	servers := map[string]bool{}
	for _, o := range c.m.offices {
		for _, address := range o.addresses {
			servers[host(address)] = true
		}
	}
	for _, dir := range dirs {
		names, _ := fs.Glob(dir, "replicas/*.log") // the pattern is well formed
		for _, name := range names {
			if err := eachLine(dir, name, func(text []byte) { c.checkLogLine(place(name), string(text), servers) }); err != nil {
				return err
			}
		}
	}
	return nil
}

func host(address string) string { return address[:max(0, strings.LastIndex(address, ":"))] }

func (c *checker) checkLogLine(where place, text string, servers map[string]bool) {
	c.hold(ruleNoCount, !countField.MatchString(text), where, "it speaks of choices: %s", text)
	// A link's error names both of its ends, and a manifest may have host names.
	if !strings.Contains(text, "link down") && !strings.Contains(text, "serving") {
		stranger := func(address string) bool { return !servers[host(address)] }
		c.hold(ruleUnlinked, !slices.ContainsFunc(ipAndPort.FindAllString(text, -1), stranger), where, "it holds a client's address: %s", text)
	}
	for _, word := range spelledKey.FindAllString(text, -1) {
		for _, decode := range []func(string) ([]byte, error){hex.DecodeString, base64.RawStdEncoding.DecodeString, base64.RawURLEncoding.DecodeString} {
			if b, err := decode(word); err == nil && len(b) == 32 {
				c.logKeys[key(b)] = where
			}
		}
	}
}
