package scenario

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
)

// A Question is one referendum of a scenario.
type Question struct {
	ID         string  `json:"id"`
	District   string  `json:"district"`
	Options    Options `json:"options"`
	CountsFile string  `json:"counts"`
	Opens      float64 `json:"opens_s"`
	Closes     float64 `json:"closes_s"`
	// Wording is the question as voters read it.
	Wording string `json:"-"`
	// Counts has, in a replay, each office's ballots for each option.
	Counts map[int][]int `json:"-"`
}

// Options are a referendum's options, in the order of the file.
type Options struct {
	Names  []string
	shares []float64 // none in a replay
}

// UnmarshalJSON reads a list of names, or an object of names and shares.
func (o *Options) UnmarshalJSON(text []byte) error {
	*o = Options{}
	if !bytes.HasPrefix(text, []byte("{")) {
		return json.Unmarshal(text, &o.Names)
	}
	// A map would lose the order.
	decoder := json.NewDecoder(bytes.NewReader(text))
	if _, err := decoder.Token(); err != nil {
		return err
	}
	for decoder.More() {
		key, err := decoder.Token()
		if err != nil {
			return err
		}
		var share float64
		if err := decoder.Decode(&share); err != nil || share < 0 {
			return fmt.Errorf("the option %q needs a share from 0 to 1", key)
		}
		o.Names, o.shares = append(o.Names, fmt.Sprint(key)), append(o.shares, share)
	}
	return nil
}

func (o *Options) draw(random *rand.Rand) int {
	left := random.Float64() * sum(o.shares)
	for option, share := range o.shares {
		if left -= share; left < 0 {
			return option
		}
	}
	return len(o.shares) - 1
}

func sum[T int | float64](values []T) (total T) {
	for _, value := range values {
		total += value
	}
	return total
}

// LastCall is the time by which a voter must ask to be served in a referendum.
func (s *Scenario) LastCall(referendum int) float64 {
	return s.Referenda[referendum].Closes - s.Mixing.LastCall
}

// District returns the office that publishes a referendum's total.
func (s *Scenario) District(referendum int) int { return s.index[s.Referenda[referendum].District] }

// Topmost reports whether no other referendum has its district above this one's.
func (s *Scenario) Topmost(referendum int) bool {
	above := s.Offices[s.District(referendum)].Parent
	return above < 0 || len(s.Offices[above].Referenda) == 0
}

// LastClose is the time at which the last referendum closes.
func (s *Scenario) LastClose() (last float64) {
	for _, q := range s.Referenda {
		last = max(last, q.Closes)
	}
	return last
}

func (s *Scenario) prepareQuestion(referendum int, read readFile) error {
	q := &s.Referenda[referendum]
	district, err := s.OfficeIndex(q.District)
	switch {
	case err != nil:
		return err
	case !isTime(q.Opens) || !isTime(q.Closes) || q.Opens >= q.Closes:
		return errors.New("closes_s must come after opens_s, and within a day")
	case q.CountsFile == "" && sum(q.Options.shares) == 0:
		return errors.New("options must give each option's share, unless there are counts")
	case q.CountsFile != "" && q.Options.shares != nil:
		return errors.New("with counts, options must be a list of names")
	}
	q.Wording = fmt.Sprintf("Do you approve of the proposal %s?", q.ID)
	for i := range s.Offices {
		if s.Under(district, i) {
			s.Offices[i].Referenda = append(s.Offices[i].Referenda, referendum)
		}
	}
	if q.CountsFile == "" {
		return nil
	}
	if err := s.readCounts(referendum, read); err != nil {
		return fmt.Errorf("counts %q: %w", q.CountsFile, err)
	}
	return nil
}

func (s *Scenario) readCounts(referendum int, read readFile) error {
	q := &s.Referenda[referendum]
	rows, err := readTable(read, q.CountsFile, append([]string{"id"}, q.Options.Names...)...)
	if err != nil {
		return err
	}
	q.Counts = map[int][]int{}
	for _, row := range rows {
		index, err := s.OfficeIndex(row[0])
		if err != nil {
			return err
		}
		office := &s.Offices[index]
		if !office.Municipal || !slices.Contains(office.Referenda, referendum) || q.Counts[index] != nil {
			return fmt.Errorf("%s is repeated, or is not a municipal office of the district", office.ID)
		}
		for _, cell := range row[1 : 1+len(q.Options.Names)] {
			count, err := strconv.ParseUint(cell, 10, 24)
			if err != nil {
				return fmt.Errorf("%s: %q is not a count", office.ID, cell)
			}
			q.Counts[index] = append(q.Counts[index], int(count))
		}
		if ballots := sum(q.Counts[index]); ballots > office.Electorate {
			return fmt.Errorf("%s has %d ballots and only %d residents", office.ID, ballots, office.Electorate)
		}
	}
	return nil
}
