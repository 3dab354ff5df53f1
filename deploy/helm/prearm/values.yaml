# The list from cluster.yaml. docs/guides/kubernetes.md has an example.
nodes: []

# A release's image, once you have pushed it to a registry of your own.
image: ""

# An image with sh and tar, which receives a node's first data. prearm's own has no shell.
installerImage: busybox:1.37

storage:
  size: 100Gi
  # Empty for the cluster's default. The class must bind on first use, so that a volume is made in its pod's zone.
  className: ""

# There is no limit on the processor, since throttling would slow a node in a storm.
resources:
  requests: {cpu: "4", memory: 4Gi}
  limits: {memory: 4Gi}

# The services by which homes and operators reach each node.
public:
  # With NodePort, every gateway and API needs a port of its own in Kubernetes' range, and the address of its pod's machine.
  type: LoadBalancer
  # Each value is a template, in which .node is that node's entry, and .host is the host of the service's address.
  annotations: {}

# More flags for `prearm node`.
flags: []
