# O1900: the Helm chart took values that could not work

Fixed. Each was seen in what `helm template` printed. None was run in a pod.

- **Found by** an operator's trial, which gave the chart the guide's `cluster.yaml` with one thing changed.
- **A node named `n`,** as the fourteenth of `a` to `o` is. `prearm init` reads a name there, and Helm reads `false`. The chart made `prearm-false` without a word, and `install_node` would wait for `prearm-n`. The zone `no` was said to be missing. The chart cannot learn what was typed, so it now asks for quotes.
- **`public.type: NodePort`** left Kubernetes to draw the ports, so homes would dial one that nothing opened. The chart now asks for the port in the address.
- **An API on port 443.** The node is not root and has no capabilities, so it could listen there only under a runtime that allows that by default. The pod now sets `ip_unprivileged_port_start`, which the `restricted` standard permits.
- **The guide** said that the deployment guide's sizes apply, but a pod that asks for 4 cores and 4 GiB does not fit a machine of that size. It also offered its `install_node` for a replaced or restored node, whose secret and volume still exist. It now gives the steps.
- **Tests.** `TestKubernetesChartNamesWhatIsWrongInItsValues` and `TestKubernetesChartOpensThePortsThatHomesDial`.
- **Left.** The chart has no value for more volumes or for tolerations.
