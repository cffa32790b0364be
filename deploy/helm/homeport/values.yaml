# Install the chart once at each site, with the same values but for `site`. See docs/operations/kubernetes.md.

# east, west or witness.
site: ""

# Built from deploy/Containerfile.
image: ""
imagePullSecrets: []

# These two can never change.
cluster: homeport
shards: 48

# The DNS domain of each site's namespace, such as homeport.svc.cluster.local. The pod east-0 is then at
# east-0.east.DOMAIN, which every pod of every site must be able to resolve and reach. Leave the witness's
# empty to run on two sites.
domains:
  east: ""
  west: ""
  witness: ""

nodes:
  # The first three are the founders. Further ones hold nothing until `homeport node add`.
  count: 3
  storage: 32Gi
  storageClass: ""
  # A node's budget is half of its limit, and the kernel caches its files in the rest.
  resources:
    requests: {cpu: 2, memory: 8Gi}
    limits: {memory: 8Gi}
  # Further flags of `homeport node`, such as --default-quota=1GiB.
  flags: []
  nodeSelector: {}
  tolerations: []

gateways:
  count: 2
  resources:
    requests: {cpu: 2, memory: 2Gi}
    limits: {memory: 2Gi}
  flags: []
  nodeSelector: {}
  tolerations: []

witness:
  storage: 1Gi
  storageClass: ""
  resources:
    requests: {cpu: 100m, memory: 256Mi}
    limits: {memory: 256Mi}
  flags: []
  nodeSelector: {}
  tolerations: []

# `homeport backup --follow`, which lets you restore to any moment. Run it at one site, best the witness's.
archive:
  # The name of a PersistentVolumeClaim that you have made for it. It may be a bucket. Without one there is no archive.
  claim: ""
  keep: 7d
  resources:
    requests: {cpu: 2, memory: 1Gi}
    limits: {memory: 1Gi}
  nodeSelector: {}
  tolerations: []
