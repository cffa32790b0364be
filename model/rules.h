// Every model lists the rules that it rests on, as `mtype:rule`, and asks Keeps(rule) where the rule
// applies. Built with -DDROP=rule it is a mutant that lacks that one, and must break its promise.

#ifdef DROP
#define Keeps(rule) (DROP != rule)
#else
#define Keeps(rule) true
#endif

// Needs(rule, condition) is a guard that the rule imposes.
#define Needs(rule, condition) (!Keeps(rule) || (condition))

#define Max(a, b) ((a) > (b) -> (a) : (b))
#define Bit(n) (1 << (n))
#define Has(set, n) (((set) & Bit(n)) != 0)

#define EAST 0
#define WEST 1
