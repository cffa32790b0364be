package process

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tidewell.dev/homeport/internal/machine"
)

var topicNames = [...]string{
	0:                        "other",
	machine.TopicRaft:        "raft",
	machine.TopicHeartbeat:   "pulse",
	machine.TopicSnapshot:    "snapshot",
	machine.TopicDirectory:   "directory",
	machine.TopicTopology:    "atlas",
	machine.TopicLease:       "lease",
	machine.TopicGrant:       "grant",
	machine.TopicCall:        "call",
	machine.TopicMirror:      "mirror",
	machine.TopicMirrorBeat:  "mirror_beat",
	machine.TopicRemoteWrite: "far_write",
	machine.TopicSeed:        "seed",
	machine.TopicRemoteView:  "far_view",
	machine.TopicLagProbes:   "marks",
	machine.TopicRollCall:    "roll_call",
	machine.TopicRemoteBody:  "far_body",
	machine.TopicRemoteRead:  "far_read",
	machine.TopicRemotePage:  "far_page",
	machine.TopicLeaseRaft:   "lease_raft",
	machine.TopicParcel:      "parcel",
	machine.TopicKnock:       "knock",
	machine.TopicKnockAnswer: "knock_answer",
	machine.TopicProbe:       "probe",
	machine.TopicDetour:      "detour",
	machine.TopicDetourPing:  "detour_ping",
}

// known folds the topics of later versions into one, to bound the labels.
func known(topic machine.Topic) machine.Topic {
	if int(topic) >= len(topicNames) || topicNames[topic] == "" {
		return 0
	}
	return topic
}

func topicName(topic machine.Topic) string { return topicNames[known(topic)] }

type metrics struct {
	turns       prometheus.Histogram
	stages      stageTimes
	connections prometheus.Gauge
	opened      prometheus.Counter
	refusals    prometheus.Counter
	writes      prometheus.Counter
	topics      [len(topicNames)]topicMetrics
}

type topicMetrics struct{ sent, sentBytes, received, receivedBytes, dropped prometheus.Counter }

func newMetrics(registerer prometheus.Registerer) *metrics {
	with := promauto.With(registerer)
	counters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return with.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	m := &metrics{
		turns: with.NewHistogram(prometheus.HistogramOpts{
			Name:    "homeport_loop_turn_seconds",
			Help:    "Turns of the core's loop. The rate of the sum is the share of time that it is busy.",
			Buckets: []float64{.0001, .0005, .002, .01, .05, .25, 1},
		}),
		connections: with.NewGauge(prometheus.GaugeOpts{Name: "homeport_peer_connections", Help: "Open connections with other processes."}),
		opened:      counters("homeport_peer_connections_opened_total", "Connections dialled or accepted.").WithLabelValues(),
		refusals:    counters("homeport_peer_refusals_total", "Connections that either end refused. The log says why.").WithLabelValues(),
		writes:      counters("homeport_peer_writes_total", "Writes to peers' sockets, each of one or more messages.").WithLabelValues(),
	}
	if registerer != nil {
		registerer.MustRegister(stageCollector{&m.stages})
	}
	messages := counters("homeport_peer_messages_total", "Messages exchanged with other processes.", "topic", "direction")
	bytes := counters("homeport_peer_bytes_total", "Bytes of those messages.", "topic", "direction")
	dropped := counters("homeport_peer_messages_dropped_total", "Messages dropped because their peer was out of reach or too slow.", "topic")
	for topic, name := range topicNames {
		m.topics[topic] = topicMetrics{
			sent: messages.WithLabelValues(name, "sent"), received: messages.WithLabelValues(name, "received"),
			sentBytes: bytes.WithLabelValues(name, "sent"), receivedBytes: bytes.WithLabelValues(name, "received"),
			dropped: dropped.WithLabelValues(name),
		}
	}
	return m
}

func (m *metrics) topic(topic machine.Topic) *topicMetrics { return &m.topics[known(topic)] }

func (m *topicMetrics) count(f frame, sent bool) {
	if !sent {
		m.dropped.Inc()
		return
	}
	m.sent.Inc()
	m.sentBytes.Add(float64(len(f.body)))
}

func (m *topicMetrics) countReceived(f frame) {
	m.received.Inc()
	m.receivedBytes.Add(float64(len(f.body)))
}
