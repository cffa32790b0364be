// Package serve has the commands that run a node, a witness or a gateway, and those that prepare one from files alone:
// certs and rehearse.
package serve
