package layers

import (
	"go/ast"
	"go/token"
	"slices"
	"testing"
)

// Every line of the log has these keys already, and a strict reader of JSON refuses a line that repeats one.
func TestNoLineOfTheLogRepeatsAKey(t *testing.T) {
	taken := []string{`"time"`, `"level"`, `"msg"`, `"node"`}
	sources(t, func(_ string, file *ast.File, at func(ast.Node) token.Position) {
		for node := range ast.Preorder(file) {
			for _, argument := range logged(node) {
				if key, is := argument.(*ast.BasicLit); is && slices.Contains(taken, key.Value) {
					t.Errorf("%v: the key %s is taken", at(key), key.Value)
				}
			}
		}
	})
}

// logged returns the arguments of a call that logs a line.
func logged(node ast.Node) []ast.Expr {
	call, is := node.(*ast.CallExpr)
	if !is {
		return nil
	}
	method, is := call.Fun.(*ast.SelectorExpr)
	if !is || !slices.Contains([]string{"Debug", "Info", "Warn", "Error"}, method.Sel.Name) {
		return nil
	}
	return call.Args
}
