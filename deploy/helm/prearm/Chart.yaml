apiVersion: v2
name: prearm
description: The nodes of one prearm cluster. Its values are the cluster.yaml that founded it.
version: 0.1.0
kubeVersion: ">=1.27.0-0"
