apiVersion: v2
name: homeport
description: One site of a Homeport cluster, which is a region with its gateways, or the witness
version: 0.5.0
# From 1.35 a pod carries its machine's zone as a label.
kubeVersion: ">=1.35.0-0"
