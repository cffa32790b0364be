package bench

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"tidewell.dev/homeport/internal/clusterfile"
)

const (
	// serverScrapeTimeout ends one round of scrapes before the next is due.
	serverScrapeTimeout = 700 * time.Millisecond
	// gatewayScrapeTimeout is long, since a gateway is read only once a phase, and no later reading makes up for that.
	// Its new connection may wait behind those of all the buyers.
	gatewayScrapeTimeout = 30 * time.Second
)

// scraper is a meter that reads each server's own /metrics, and so works across machines.
type scraper struct {
	client  *http.Client
	timeout time.Duration
	servers []scraped
}

type scraped struct {
	url string
	// The last reading of the process, and what it and those before it at that address have used.
	started, cpuSeconds float64
	total               float64
}

func newScraper(client *http.Client, timeout time.Duration, servers ...clusterfile.Node) *scraper {
	s := &scraper{client: client, timeout: timeout}
	for _, server := range servers {
		s.servers = append(s.servers, scraped{url: server.HTTP + "/metrics"})
	}
	return s
}

// meter is for [Config.Meter]. A server that does not answer is caught up with when it does; one
// that dies takes with it only what it used since the last call.
func (s *scraper) meter(ctx context.Context) (cpuSeconds float64, memoryBytes uint64) {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	memory := make([]float64, len(s.servers))
	var scrapes sync.WaitGroup
	for i := range s.servers {
		scrapes.Go(func() {
			server := &s.servers[i]
			metrics := s.scrape(ctx, server.url)
			cpu, ok := metrics["process_cpu_seconds_total"]
			if !ok {
				return
			}
			started := metrics["process_start_time_seconds"]
			switch {
			case server.started == 0: // the first reading is only a start to count from
				server.cpuSeconds = cpu
			case cpu < server.cpuSeconds || started > server.started+1: // it jitters with the wall clock
				server.cpuSeconds = 0
			}
			server.total += cpu - server.cpuSeconds
			server.started, server.cpuSeconds = max(started, 1), cpu
			memory[i] = metrics["process_resident_memory_bytes"]
		})
	}
	scrapes.Wait()
	for i, server := range s.servers {
		cpuSeconds, memoryBytes = cpuSeconds+server.total, max(memoryBytes, uint64(memory[i]))
	}
	return cpuSeconds, memoryBytes
}

// scrape returns the metrics of the process, or none if there is no answer.
func (s *scraper) scrape(ctx context.Context, url string) map[string]float64 {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil
	}
	request.Header.Set("Accept-Encoding", "identity") // compressing would cost the server more than the rest
	response, err := s.client.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	metrics := map[string]float64{}
	lines := bufio.NewScanner(io.LimitReader(response.Body, 16<<20))
	for lines.Scan() {
		if name, value, _ := strings.Cut(lines.Text(), " "); strings.HasPrefix(name, "process_") {
			if n, err := strconv.ParseFloat(value, 64); err == nil {
				metrics[name] = n
			}
		}
	}
	if lines.Err() != nil {
		return nil
	}
	return metrics
}
