package rest

import (
	"net/http"

	"tidewell.dev/homeport/internal/node/api/validate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	clusterHeader = "Homeport-Cluster"
	regionHeader  = "Homeport-Region"
)

// KeepingToCluster lets a caller keep to one cluster. An address does not say whose node is there, and a rehearsal on
// copied disks takes the real cluster's tokens. So /healthz gives the cluster's name, and a request that names another
// is refused before its token is looked at. A gateway's name is empty until a node has told it.
//
// The answer to a request that names this cluster says so, and gives the region. A caller can then tell it from a
// proxy's, or from that of another program at the address.
func KeepingToCluster(name func() string, region pb.Region, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/healthz" && name() != "" {
			w.Header().Set(clusterHeader, name())
		}
		wanted, given := r.Header[clusterHeader]
		switch {
		case !given:
			next.ServeHTTP(w, r)
		case len(wanted) > 1 || wanted[0] == "":
			refuse(w, r, validate.Invalid("give %s once, with a cluster's name, or leave it out", clusterHeader))
		case name() == "":
			refuse(w, r, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "this gateway has yet to reach its cluster; try again"))
		case name() != wanted[0]:
			refuseWith(w, r, http.StatusMisdirectedRequest,
				validate.Invalid("this address is of the cluster %q, and not of %.100q", name(), wanted[0]))
		default:
			w.Header()[clusterHeader] = wanted
			w.Header().Set(regionHeader, region.Name())
			delete(r.Header, clusterHeader) // No route takes it.
			next.ServeHTTP(w, r)
		}
	})
}
