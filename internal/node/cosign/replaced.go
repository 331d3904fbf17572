package cosign

// KeyReplaced forgets what a replica has signed with an earlier key, and gathers a majority anew for each body that
// is insisted on. Parents, holders and voters take no fresh statement with such a signature. Otherwise a thief who
// has had two of the office's keys, one after the other, would be a majority.
func (c *Collector) KeyReplaced(replica int) {
	if replica != c.self.Replica { // a process only ever signs with one key
		for _, p := range c.papers {
			p.verified[replica] = false
		}
	}
	for _, p := range c.insisted {
		p.end()
		for _, done := range p.insisters {
			c.collect(p, done)
		}
		c.ask(p)
	}
}
