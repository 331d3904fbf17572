package api

import "referendum/federation"

const (
	// TownsName has a shared box's commitment to the town of each key.
	TownsName = "towns"
	// SplitName lies in the directory of a shared box's referendum. It says how many paper voters each town had, once nobody can be added.
	SplitName = "split"
)

// TownCommitments returns those of a shared box, as the manifest has fixed them.
func (r Reader) TownCommitments() ([]byte, error) {
	const commitmentSize = 32
	return read(r, TownsName, int(r.Manifest.Offices[r.Office].RollSize())*commitmentSize, func(body []byte) ([]byte, error) {
		return body, r.Manifest.CheckTownCommitments(r.Office, body)
	})
}

// Split returns that of a shared box's paper voters, if it passes a check. Nobody signs it, so only
// [federation.Split.Check] can tell a false one.
func (r Reader) Split(referendum int, check func(*federation.Split) error) (*federation.Split, error) {
	const limit = 64 + 4*(1+federation.MaxPlaces)
	return read(r, ReferendumName(r.Manifest, referendum, SplitName), limit, func(body []byte) (*federation.Split, error) {
		split, err := federation.ParseSplit(&r.Manifest.Offices[r.Office], body)
		if err != nil {
			return nil, err
		}
		return split, check(split)
	})
}
