package recordtest

import (
	"referendum/elgamal"
	"referendum/federation/federationtest"
	"referendum/lodging"
	"referendum/record"
)

// Cut has the voters at some places of the roll lodge in the first referendum, or test codes in the test, and a
// majority of the keys' office sign that batch. It also returns their deposits.
func Cut(f *federationtest.Federation, keys *record.KeySet, first int, places []int) (*record.Cut, []lodging.Parcel) {
	office, lane := keys.Office(), keys.Lane(0)
	if test, _ := f.Manifest.Test(); len(places) > 0 && f.Manifest.Offices[office].IsTestCode(places[0]) {
		lane = keys.Lane(test)
	}
	var lodgements []lodging.Lodgement
	for _, place := range places {
		credential := f.Credentials[office][place].Key()
		g, _ := record.Lodge(lane, &credential, elgamal.Secret(credential.Public()), 0)
		lodgements = append(lodgements, g)
	}
	batch, deposits := lodging.NewBatch(first, lodgements)
	signed := f.Majority(office, record.PurposeCut, record.CutBody(lane, batch))
	return record.NewCut(lane, batch, f.Rolls[office], nil, signed.Signatures), deposits
}
