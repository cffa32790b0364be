# The witness's settings, for /etc/homeport/witness.yaml. Each key is a flag of `homeport witness`.
name: witness
cluster: tidewell
peer: 10.0.3.10:7102
http: 10.0.3.10:7100
data: /var/lib/homeport-witness
certs: /etc/homeport/certs
log-format: json
