# What docs/guides/kubernetes.md needs beside world.bash.

# No container runs, so a command in one runs here, on the folder that stands for its volume.
kubectl() {
	if [ "$1" != exec ]; then
		command kubectl "$@"
		return
	fi
	local command=("${@:7}")
	"${command[@]/\/var\/lib\/prearm/$3/disk}"
}

each_pod_is_in_its_zone() {
	local pair machine
	for pair in a:east b:east c:west d:west e:south; do
		machine=$(kubectl get pod "prearm-${pair%:*}-0" -o 'jsonpath={.spec.nodeName}')
		test "$(kubectl get node "$machine" -o json | jq -r '.metadata.labels["topology.kubernetes.io/zone"]')" = "${pair#*:}"
	done
	test "$(kubectl get pods -o json | jq '[.items[].spec.nodeName] | unique | length')" = 5
}

every_pod_runs() {
	until kubectl get pods -o json | jq -e --arg tag ":$1" '
		[.items[] | select((.spec.containers[0].image | endswith($tag)) and any(.status.conditions[]?; .type == "Ready" and .status == "True"))] | length == 5'; do
		sleep 1
	done
}

no_pod_is_evicted_while_a_zone_is_down() {
	local said
	touch prearm-{a,b}-0/off
	kubectl wait --for condition=Ready=false pod/prearm-{a,b}-0 --timeout 1m
	kubectl wait --for 'jsonpath={.status.currentHealthy}=3' poddisruptionbudget/prearm --timeout 1m
	said=$(echo '{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "prearm-c-0"}}' |
		kubectl create --raw /api/v1/namespaces/default/pods/prearm-c-0/eviction -f - 2>&1) && return 1
	[[ $said == *"disruption budget"* ]]
	rm prearm-{a,b}-0/off
	kubectl wait --for condition=Ready pods --all --timeout 1m
}
