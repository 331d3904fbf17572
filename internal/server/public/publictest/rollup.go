package publictest

import (
	"referendum/record"
	"referendum/record/recordtest"
)

// RollUp has every office hold what recordtest.RollUp makes of given: seals with
// no log behind them, and slots that may be empty. Call it before any request.
func (n *Network) RollUp(referendum int, given func(office int) record.Filling) {
	all := recordtest.RollUp(n.Federation, referendum, given)
	for office, source := range n.Offices {
		source.Lock()
		if published := source.Referenda[referendum]; published != nil {
			published.Seal = all[office].Seal
			for i, child := range n.Manifest.Offices[office].Children {
				published.Fillings[i] = all[child]
			}
		}
		source.Unlock()
	}
}
