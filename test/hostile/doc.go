// Package hostile attacks real processes that have a small memory budget, and judges what their other callers get.
package hostile
