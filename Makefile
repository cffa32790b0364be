# The tests wait on clocks and on processes more than they compute, but half the cores is plenty.
CORES := $(shell getconf _NPROCESSORS_ONLN)
PACKAGES_AT_ONCE := $(shell echo $$(( ($(CORES) + 1) / 2 )))

## To use it.
.PHONY: build release demo drill bench compare

build:
	go build -o bin/homeport ./cmd/homeport

# Static Linux binaries in bin/release, with their checksums. The same commit and Go version give the same bytes.
release:
	rm -rf bin/release
	for arch in amd64 arm64; do \
		CGO_ENABLED=0 GOOS=linux GOARCH=$$arch go build -trimpath -buildvcs=true -o bin/release/homeport-linux-$$arch ./cmd/homeport || exit 1; \
	done
	cd bin/release && sha256sum homeport-linux-* > SHA256SUMS && cat SHA256SUMS

# Both regions on this machine, left running with light traffic. BASE_PORT moves their ports.
demo: build
	@BASE_PORT=$(BASE_PORT) scripts/demo

# A cut, a region's death, its return, the ledger and the failback, in about a minute.
drill: build
	@BASE_PORT=$(BASE_PORT) scripts/drill

# A minute of the peak, scaled down, on a fresh local cluster with TLS. See docs/development/benchmark.md.
bench: SCALE ?= 0.1
bench: WORKLOAD ?= benchmarks/workloads/short-peak.json
bench: BASE_PORT ?= 8100
bench: build
	@dir=$$(mktemp -d) && trap 'bin/homeport local down --dir "$$dir" >/dev/null; rm -rf "$$dir"' EXIT && trap 'exit 1' INT TERM && \
	bin/homeport local up --dir "$$dir" --base-port $(BASE_PORT) --tls --detach >/dev/null && \
	bin/homeport bench --cluster "$$dir/cluster.json" --workload $(WORKLOAD) --scale $(SCALE) \
		--json bin/bench.json --raw bin/bench.raw.gz

# Beside af4c072f (or the commits in BESIDE), the baseline commit, PostgreSQL and Valkey, on Debian or Ubuntu.
# For more choices: benchmarks/compare/run -h
compare: ROUNDS ?= 1
compare:
	benchmarks/compare/run -rounds $(ROUNDS)

## To change it.
.PHONY: generate quick test generated lint newest-go core core-alone core-threaded unit simulated old-logs processes prebuilt

# Regenerates the Go code of every .proto file.
generate: OUTPUT := .
generate:
	rm -rf bin/schema && mkdir -p bin/schema
	find internal proto -name '*.proto' | tar -cf - -T - | tar -xf - -C bin/schema
	mv bin/schema/proto/homeportv1 bin/schema/ # Python names a package after its folder, and a common library is called proto.
	go tool -modfile=tools/go.mod buf generate --output $(OUTPUT) --template proto/buf.gen.yaml
	go tool -modfile=tools/go.mod buf generate --output $(OUTPUT) --template proto/buf.gen.nocopy.yaml
	rm -r bin/schema

# While you work: the core's own tests, less the random ones, and the stories of some TOPICS of test/stories.
quick: TOPICS ?= requests takeovers
quick:
	GOGC=400 go test -skip 'Random|TestFaultsDuringMoves' $(addprefix ./test/stories/,$(TOPICS)) ./internal/core/... ./test/layers ./test/mutants

# Runs the targets below. Needs Go, a C compiler for the race detector, Python 3.11 and Node 20.19, or later ones.
test: generated lint sdk-lint core unit simulated old-logs processes

# Fails if `make generate` would change a file.
generated:
	@fresh=$$(mktemp -d) && trap 'rm -rf "$$fresh"' EXIT && \
	$(MAKE) --silent generate OUTPUT="$$fresh" && \
	for file in $$( (cd "$$fresh" && find . -type f; git -C "$(CURDIR)" ls-files '*.pb.go') ); do \
		cmp -s "$$fresh/$$file" "$$file" || { echo "$$file is out of date: run make generate"; exit 1; }; \
	done

lint:
	go tool -modfile=tools/lint/go.mod golangci-lint run
	GOOS=darwin go vet ./cmd/...
	go vet -C benchmarks/compare ./...

# go.mod names the oldest Go that must do. This is the newest, which go fetches by itself.
NEWEST_GO := go1.27.3
newest-go:
	GOTOOLCHAIN=$(NEWEST_GO) go build -o /dev/null ./cmd/homeport
	GOTOOLCHAIN=$(NEWEST_GO) go vet ./...
	GOTOOLCHAIN=$(NEWEST_GO) go test ./internal/system/clock ./internal/edit ./internal/clusterfile ./internal/bench/workload

# The core's own packages and the checkers', which read no real clock. Only those that start goroutines have races to detect.
CORE = $(shell find ./internal/core -name '*_test.go' -exec dirname {} \; | sort -u)
THREADED = $(shell grep -rlE --include='*.go' --exclude='bench_test.go' '^\s*go |sync\.WaitGroup|errgroup|machine/process"' ./internal/core | xargs -n1 dirname | sort -u)
core: core-alone core-threaded
core-alone:
	GOGC=400 go test -timeout 30m $(filter-out $(THREADED),$(CORE)) ./test/audit
core-threaded:
	GOGC=400 go test -race -timeout 30m $(THREADED) ./test/history/...

unit:
	go test -race -p $(PACKAGES_AT_ONCE) -timeout 30m $$(go list ./... | grep -v -e /test/ -e /internal/core -e '/client$$')

# The core's stories on simulated machines, a few random runs, and every seed that ever failed. Each has one
# thread, so there is no race to detect.
simulated:
	GOGC=400 go test -timeout 30m ./test/stories/... ./test/simulation

# This test runs the stories of the earlier releases, on every core. So it must not run beside clusters of real processes.
OLD_LOGS := ^TestEarlierReleasesLogsApplyAsTheyDid$$
old-logs:
	go test -timeout 60m ./test/upgrade -run '$(OLD_LOGS)'

# Tests on clusters of real processes, as the client's examples are too. They queue for cores among themselves: see test/harness.
PROCESSES = ./client $$(go list ./test/... | grep -v -e /stories -e /simulation -e /test/audit -e /test/history)
processes: prebuilt sdk-packages
	go test -race -timeout 120m -skip '$(OLD_LOGS)' $(PROCESSES)

# Compiles what those tests need, so that no compiler takes time from their clusters. The last is the README's build.
prebuilt:
	go test -race -exec true $(PROCESSES) >/dev/null
	go build -race -tags=selfcheck -o /dev/null ./cmd/homeport
	go build -tags=selfcheck -o /dev/null ./cmd/homeport
	go build -trimpath -o /dev/null ./cmd/homeport

## The Python and TypeScript clients. Their tools install themselves under bin/sdk and sdk/typescript.
.PHONY: sdk-types sdk-fresh-types sdk-format sdk-lint sdk-packages sdk-bench

VENV := $(CURDIR)/bin/sdk/venv
NODE_TOOLS := sdk/typescript/node_modules/.package-lock.json

$(VENV)/installed: sdk/python/requirements-dev.txt
	python3 -m venv --clear $(VENV)
	$(VENV)/bin/pip install --quiet --disable-pip-version-check --requirement $<
	touch $@

$(NODE_TOOLS): sdk/typescript/package-lock.json
	cd sdk/typescript && npm ci --ignore-scripts --no-audit --no-fund

# Regenerates both clients' types from the OpenAPI document.
sdk-types: sdk-fresh-types
	cp bin/sdk/api.py sdk/python/src/homeport/
	cp bin/sdk/api.ts sdk/typescript/src/

sdk-fresh-types: $(VENV)/installed $(NODE_TOOLS)
	go run ./sdk/openapi > bin/sdk/openapi.json
	cd sdk/python && PATH="$(VENV)/bin:$$PATH" datamodel-codegen --input ../../bin/sdk/openapi.json > ../../bin/sdk/api.py
	node sdk/typescript/scripts/generate.js bin/sdk/openapi.json > bin/sdk/api.ts

sdk-format: $(VENV)/installed $(NODE_TOOLS)
	cd sdk/python && $(VENV)/bin/ruff check --quiet --fix-only && $(VENV)/bin/ruff format --quiet
	cd sdk/typescript && npx biome check --write

# Also fails if `make sdk-types` would change a file. TypeScript's tests are type-checked as its package is built.
sdk-lint: sdk-packages sdk-fresh-types
	@for file in sdk/python/src/homeport/api.py sdk/typescript/src/api.ts; do \
		cmp -s "bin/sdk/$${file##*/}" "$$file" || { echo "$$file is out of date: run make sdk-types"; exit 1; }; \
	done
	cd sdk/python && $(VENV)/bin/ruff check --quiet && $(VENV)/bin/ruff format --quiet --diff && $(VENV)/bin/mypy
	$(VENV)/bin/ruff check --quiet --config sdk/python/pyproject.toml test/openapi
	$(VENV)/bin/ruff format --quiet --diff --config sdk/python/pyproject.toml test/openapi
	cd sdk/typescript && npm run --silent lint

# Each client's time for a call, beside that of its HTTP library alone.
sdk-bench: export HOMEPORT_BIN := $(CURDIR)/bin/homeport
sdk-bench: build sdk-packages
	@PYTHONPATH=sdk/python/src $(VENV)/bin/python sdk/python/tests/benchmark.py
	@node sdk/typescript/build/benchmark.js

# Builds both packages, beside all that they and their tests need. test/clients installs them from there.
sdk-packages: bin/sdk/python.built bin/sdk/typescript.built

bin/sdk/python.built: $(VENV)/installed $(wildcard sdk/python/*.* sdk/python/src/homeport/*.py)
	$(VENV)/bin/pip wheel --quiet --disable-pip-version-check --no-build-isolation --wheel-dir bin/sdk/python \
		--constraint sdk/python/requirements-dev.txt ./sdk/python pytest
	touch $@

bin/sdk/typescript.built: $(NODE_TOOLS) $(wildcard sdk/typescript/*.* sdk/typescript/src/* sdk/typescript/test/*)
	rm -rf bin/sdk/typescript sdk/typescript/dist sdk/typescript/build && mkdir -p bin/sdk/typescript
	cd sdk/typescript && npx tsc && npx tsc -p test && \
		npm pack --silent --ignore-scripts --pack-destination ../../bin/sdk/typescript . ./node_modules/undici >/dev/null
	touch $@

## To attack it harder. See docs/development/testing.md.
.PHONY: simulate simulate-load torture many-shards audit audit-programs mutants fuzz model schemathesis alerts chart

# Whole clusters on simulated machines, on every core. SEED replays one run with its logs, and
# TENANT adds that tenant's timeline.
simulate: FROM ?= 1
simulate: SEEDS ?= 1000
simulate:
	GOGC=400 go test -count=1 -timeout 0 ./test/simulation -run '^TestSeeds$$' -v \
		-from $(FROM) -seeds $(SEEDS) $(if $(SEED),-seed $(SEED) -tenant '$(TENANT)')

# Long outages of busy simulated clusters, whose work takes processor time.
simulate-load: FROM ?= 1
simulate-load: SEEDS ?= 120
simulate-load:
	GOGC=400 go test -count=1 -timeout 0 ./test/simulation -run '^TestRecoveryUnderLoad$$' -v \
		-from $(FROM) -loaded $(SEEDS) $(if $(SEED),-seed $(SEED))

# Seeded, overlapping faults on real processes. MODE is witness, two-sites or both. Then a region
# returns under a load of WRITES a second, with ten times as many reads.
torture: DURATION ?= 10m
torture: MODE ?= both
torture: SEED ?= $(shell date +%s)
torture: WRITES ?= 3000
torture:
	go test -count=1 -timeout 0 ./test/faults -run TestTorture -v \
		-torture.for $(DURATION) -torture.mode $(MODE) -torture.seed $(SEED)
	go test -count=1 -timeout 0 ./test/bench -run TestRecoveryUnderLoad -v -recovery.writes $(WRITES)

# The fault tests on real processes, with more shards than a node keeps awake. RUN picks some.
many-shards: SHARDS ?= 96 384
many-shards: RUN ?= .
many-shards:
	for shards in $(SHARDS); do \
		go test -count=1 -timeout 0 ./test/faults -run '$(RUN)' -harness.shards $$shards || exit; \
	done

# A second opinion, from a client and a checker that share nothing with the rest. See docs/development/testing.md.
audit:
	go test -count=1 -timeout 60m -parallel 3 -v ./test/audit/runs

# What test/audit/run needs, to try one story by hand.
audit-programs:
	go build -tags=selfcheck -o bin/audited/homeport ./cmd/homeport
	go build -o bin/audit ./test/audit

# Plants one bug at a time, and demands that a test catches each.
mutants:
	go test -count=1 -timeout 0 -parallel $(PACKAGES_AT_ONCE) ./test/mutants -run TestEveryMutantIsCaught -v -plant

# Runs every fuzz target in turn. Commit an input that fails: from then on it runs with the tests.
fuzz: FUZZTIME ?= 10s
fuzz:
	@grep -rHo --include='*_test.go' '^func Fuzz[A-Za-z]*' client cmd internal proto test/history test/stories | while IFS=: read -r file declaration; do \
		echo "$$file: $${declaration#func }"; \
		go test "./$$(dirname "$$file")" -run '^$$' -fuzz "^$${declaration#func }\$$" -fuzztime $(FUZZTIME) -fuzzminimizetime 10x || exit 1; \
	done

# Checks the protocol's models, and that each breaks without any one of its rules. Needs spin and gcc.
model:
	model/check

# Throws generated requests at every route of /openapi.json. Needs Python 3; installs itself under bin/.
schemathesis: build
	test/openapi/run

# Needs promtool, which comes with Prometheus.
alerts:
	promtool check rules deploy/prometheus/alerts.yml
	promtool test rules deploy/prometheus/alerts_test.yml

# test/kubernetes also renders the chart, and runs its pods.
chart:
	for site in east west witness; do \
		go tool -modfile=tools/helm/go.mod helm lint --strict --quiet deploy/helm/homeport \
			--values test/kubernetes/testdata/values.yaml --set site=$$site || exit 1; \
	done
