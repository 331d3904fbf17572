package check

import (
	"encoding/base64"
	"encoding/hex"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"referendum/internal/lab/rehearsal/proc"
	"referendum/sig"
)

var (
	spelledKey = regexp.MustCompile(`[0-9a-fA-F]{64}|[0-9A-Za-z+/_-]{43}`)
	ipAddress  = regexp.MustCompile(`\b\d+\.\d+\.\d+\.\d+\b`)
	spellings  = []func(string) ([]byte, error){hex.DecodeString, base64.RawStdEncoding.DecodeString, base64.RawURLEncoding.DecodeString}
)

// ServerLogs checks that the replicas' log files name no choice, no voter's address,
// and no token of these voters. texts has the files of each office.
func (c *Checker) ServerLogs(texts map[int][]string, witnesses []*Witness) []string {
	f, keys := findings{scenario: c.scenario}, map[sig.PublicKey]int{}
	for office, files := range texts {
		for line := range strings.Lines(strings.Join(files, "\n")) {
			if choiceField.MatchString(line) {
				f.add(secret, Place{office, anyReferendum}, "a replica's log speaks of choices: %q", line)
			}
			if slices.ContainsFunc(ipAddress.FindAllString(line, -1), isVoters) {
				f.add(anonymous, Place{office, anyReferendum}, "a replica's log has a voter's address: %q", line)
			}
			for _, key := range keysIn(line) {
				keys[key] = office
			}
		}
	}
	for _, w := range witnesses {
		for _, ballot := range w.cast {
			if office, logged := keys[ballot.Token]; logged {
				f.add(anonymous, Place{office, anyReferendum}, "a replica's log has the token %x", ballot.Token[:])
			}
		}
	}
	return f.lines
}

func isVoters(address string) bool {
	ip, err := netip.ParseAddr(address)
	return err == nil && proc.LoopbackSources.Contains(ip)
}

// keysIn returns whatever in a line could be a key.
func keysIn(line string) (keys []sig.PublicKey) {
	for _, word := range spelledKey.FindAllString(line, -1) {
		for _, decode := range spellings {
			if b, err := decode(word); err == nil && len(b) == len(sig.PublicKey{}) {
				keys = append(keys, sig.PublicKey(b))
			}
		}
	}
	return keys
}
