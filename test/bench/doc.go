// Package bench tests the load generator against real clusters: that it passes an honest one, through
// faults too, and that it catches each kind of wrong answer when one is planted on the way.
package bench
