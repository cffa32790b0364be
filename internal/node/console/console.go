// Package console serves the operators' console: files that are the same for everyone, and hold no data.
// All that the page shows it asks of /v1, at the node that served it, with the operator's own token. The one
// exception is that it asks other nodes for a status or a verdict, when this one cannot give it.
//
// The files in web/ are sent as they are written. They build the page from text nodes alone, and the
// policy below has the browser hold them to that: no inline code, no other origin, no string as HTML.
package console

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"
)

//go:embed web
var web embed.FS

const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'; connect-src 'self'"

// The machine's own table of types is not trusted: a browser refuses a module under a wrong one.
var types = map[string]string{
	".html": "text/html; charset=utf-8",
	".css":  "text/css; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".svg":  "image/svg+xml",
}

// Handler serves the page at / and its parts under /console/. The page may ask the nodes that the two functions return
// for a status or a verdict, and for nothing else. Either may be nil. /console/near.json lists the nodes of this
// region, and /console/far.json those of the other.
func Handler(nearURLs, remoteURLs func() []string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		near, far := listed(nearURLs), listed(remoteURLs)
		allowed := policy
		for _, url := range slices.Concat(near, far) {
			allowed += " " + url + "/v1/status " + url + "/v1/verdict"
		}
		w.Header().Set("Content-Security-Policy", allowed)
		switch r.URL.Path {
		case "/console/near.json":
			serveList(w, near)
		case "/console/far.json":
			serveList(w, far)
		default:
			serve(w, r)
		}
	})
}

// listed never returns nil, which JSON would write as null.
func listed(urls func() []string) []string {
	if urls == nil {
		return []string{}
	}
	return append([]string{}, urls()...)
}

func serveList(w http.ResponseWriter, urls []string) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(urls) // It fails only for a client that has left.
}

func serve(w http.ResponseWriter, r *http.Request) {
	name := strings.TrimPrefix(r.URL.Path, "/console/")
	if name == "/" || name == "" {
		name = "index.html"
	}
	content, err := fs.ReadFile(web, "web/"+name)
	if err != nil {
		http.NotFound(w, r)
		return
	}
	header := w.Header()
	header.Set("Content-Type", types[path.Ext(name)])
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	// Browsers ask again each time, so an upgraded node never runs half of the old console.
	header.Set("Cache-Control", "no-cache")
	header.Set("ETag", fmt.Sprintf(`"%.12x"`, sha256.Sum256(content)))
	r.Header.Del("Range") // Thousands of ranges would take milliseconds, and the files are small.
	http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(content))
}
