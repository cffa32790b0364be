image: homeport
shards: 4
domains: {east: homeport.test, west: homeport.test, witness: homeport.test}
nodes:
  flags: [--memory=512MiB]
gateways:
  count: 1
