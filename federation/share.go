package federation

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// maxDenominator keeps a share of any electorate within 64 bits.
const maxDenominator = 1_000_000

// A Share is a part of a whole that a rule asks for. The zero Share asks for nothing.
type Share struct {
	Numerator, Denominator int
	Exceed                 bool // exactly this part is not enough
}

// MoreThanHalf is a simple majority.
var MoreThanHalf = Share{1, 2, true}

// AtLeastPercent returns the share that exactly so many percent meet.
func AtLeastPercent(percent int) Share { return Share{percent, 100, false} }

// Of returns the smallest part of a whole that meets the share. The whole is below 2⁴⁰.
func (s Share) Of(whole uint64) uint64 {
	if s == (Share{}) {
		return 0
	}
	product, denominator := whole*uint64(s.Numerator), uint64(s.Denominator)
	if s.Exceed {
		return product/denominator + 1
	}
	return (product + denominator - 1) / denominator
}

// String spells the share as [ParseShare] reads it.
func (s Share) String() string {
	bound := "at least "
	if s.Exceed {
		bound = "more than "
	}
	switch s.Denominator {
	case 100, 1000, 10_000:
		return bound + strconv.FormatFloat(float64(100*s.Numerator)/float64(s.Denominator), 'f', -1, 64) + "%"
	case 2 * s.Numerator:
		return bound + "half"
	}
	return fmt.Sprintf("%s%d/%d", bound, s.Numerator, s.Denominator)
}

// shareText is compiled at each use, so that a program which reads no plan, as the page's client, has no regexp.
const shareText = `^(at least|more than) (?:half|(\d{1,7}) ?/ ?(\d{1,7})|(\d{1,3})(?:[.,](\d{1,2}))? ?%)$`

// ParseShare reads a share such as "at least 2/3", "more than half" or "at least 33.5%".
// The first two words are never guessed, since they decide the closest votes.
func ParseShare(text string) (Share, error) {
	parts := regexp.MustCompile(shareText).FindStringSubmatch(strings.ToLower(strings.Join(strings.Fields(text), " ")))
	if parts == nil {
		return Share{}, fmt.Errorf(`%q is not a share such as "at least 2/3", "more than half" or "at least 40%%"`, text)
	}
	numerator, denominator := "1", "2"
	if parts[2] != "" {
		numerator, denominator = parts[2], parts[3]
	} else if parts[4] != "" {
		numerator, denominator = parts[4]+parts[5], "100"+strings.Repeat("0", len(parts[5]))
	}
	s := Share{Exceed: parts[1] == "more than"}
	s.Numerator, _ = strconv.Atoi(numerator) // the pattern admits only a few digits
	s.Denominator, _ = strconv.Atoi(denominator)
	if !s.possible() {
		return Share{}, fmt.Errorf("the share %q must be above nothing, and possible to reach", text)
	}
	return s, nil
}

func (s Share) possible() bool {
	return 0 < s.Numerator && s.Denominator <= maxDenominator && (s.Numerator < s.Denominator || s.Numerator == s.Denominator && !s.Exceed)
}
