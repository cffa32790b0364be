// Package homeportv1 holds the messages of Homeport's public interface, generated from the .proto
// files beside it, and the few rules that clients and servers must share.
package homeportv1
