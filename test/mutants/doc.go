// Package mutants shows that the tests can fail. It plants one bug at a time, through the compiler's
// overlay so that no file is changed and no binary can ship with one, and demands that a named test
// passes without the bug and fails with it.
package mutants
