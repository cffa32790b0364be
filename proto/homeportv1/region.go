package homeportv1

import (
	"fmt"
	"strconv"
	"strings"
)

// The two regions.
const (
	East = Region_REGION_EAST
	West = Region_REGION_WEST
)

// ParseRegion reads "east" or "west".
func ParseRegion(name string) (Region, error) {
	switch name {
	case "east":
		return East, nil
	case "west":
		return West, nil
	}
	return 0, fmt.Errorf("region %q is neither east nor west", name)
}

// Valid reports whether r is East or West.
func (r Region) Valid() bool { return r == East || r == West }

// Other returns the region that r is not.
func (r Region) Other() Region { return East + West - r }

// Name returns "east" or "west", or "" for anything else.
func (r Region) Name() string {
	switch r {
	case East:
		return "east"
	case West:
		return "west"
	}
	return ""
}

// LogName returns the name of a region's log for a shard, such as "east.17".
func LogName(origin Region, shard uint32) string { return fmt.Sprintf("%s.%d", origin.Name(), shard) }

// ParseLogName is the inverse of LogName.
func ParseLogName(name string) (origin Region, shard uint32, ok bool) {
	region, number, _ := strings.Cut(name, ".")
	origin, _ = ParseRegion(region)
	n, _ := strconv.ParseUint(number, 10, 32)
	return origin, uint32(n), origin.Valid() && LogName(origin, uint32(n)) == name
}
