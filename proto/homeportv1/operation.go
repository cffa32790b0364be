package homeportv1

import "strings"

// UntilTheRejoin ends the detail of a move or failback that a takeover has cut short.
const UntilTheRejoin = "once it has rejoined, this operation will say what it had moved by then"

// AwaitsRejoin reports whether an operation cannot end before a region that was taken over is back, which may be never.
func (o *Operation) AwaitsRejoin() bool {
	return o.GetState() == "running" && strings.HasSuffix(o.GetDetail(), UntilTheRejoin)
}

// Region returns the region that accepted an operation, and alone knows it. It is zero for nil.
func (o *Operation) Region() Region {
	name, _, _ := strings.Cut(o.GetId(), "-")
	region, _ := ParseRegion(name)
	return region
}
