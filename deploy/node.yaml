# A node's settings, for /etc/homeport/node.yaml. Each key is a flag of `homeport node`; see its --help.

# This machine.
name: east-0
zone: a # a shard's three replicas go to different zones, where there are three
peer: 10.0.1.10:7102 # the addresses that others dial
http: 10.0.1.10:7100
grpc: 10.0.1.10:7101
# bind: 0.0.0.0      # where to listen, if those addresses are not the machine's own
data: /var/lib/homeport
# memory: 4GiB       # at least 256MiB; by default half of the machine's, up to 8GiB

# This region: the same on all its nodes. The founders are the nodes that it was created with.
region: east
founders:
  - east-0=10.0.1.10:7102
  - east-1=10.0.1.11:7102
  - east-2=10.0.1.12:7102
far: [10.0.2.10:7102, 10.0.2.11:7102, 10.0.2.12:7102] # a few nodes of the other region

# The cluster: the same everywhere. The name and the shard count can never change.
cluster: tidewell
shards: 48
witness: 10.0.3.10:7102 # leave it out to run on two sites; to add or remove it, read docs/runbooks/settings-differ.md
certs: /etc/homeport/certs
admin-token-file: /etc/homeport/admin.token
log-format: json
# manual-failover: false
# lease: 3.25s # this one may differ between nodes, and be changed by a rolling restart
# replace-after: 5m
# default-quota: 1GiB # the most that a tenant without a quota of its own may hold; by default there is no limit
# vouch-after: 2m # off unless set; read docs/operations/recovery.md first
