# The world round docs/guides/sell.md: two bidding zones of simulated homes, on a calm grid.
set -euxo pipefail
{
	echo 'name: market'
	echo 'contract: {lease: 12s}'
	echo 'regions: [{name: SE3, devices: 200, mw: 0.05}, {name: SE4, devices: 100, mw: 0.02}]'
} | tee homes.yaml >cluster.yaml
printf '%s\n' 'duration: 1h' 'frequency: {points: [[0s, 50]]}' >>homes.yaml
echo nodes: >>cluster.yaml
for n in 1 2 3 4 5; do
	echo "  - {name: n$n, mesh: '10.0.0.$n:7001', gateway: '10.0.0.$n:5683', api: '10.0.0.$n:8443'}" >>cluster.yaml
done
prearm init cluster.yaml --out cluster
export PREARM_PROFILE=$PWD/cluster/operator/profile.json PREARM_AUTHORITY=$PWD/cluster/operator/authority.json
for n in 1 2 3 4 5; do
	mkdir "$MACHINES/$n"
	prearm node --identity cluster/n$n/identity.json --data cluster/n$n/data 2>"$MACHINES/$n/log" &
done
until prearm status --json | jq -e '.cluster.can_lose == 2'; do sleep 1; done
mkfifo start
prearm sim host homes.yaml --profile "$PREARM_PROFILE" --out homes --start - <>start &

# await_armed REGION PRODUCT WATTS [PERCENT]
# A region is promised 97%. One with batteries fills its share to the watt, but heaters and chargers come whole.
await_armed() {
	until prearm status --json | jq -e --arg region "$1" --arg product "$2" --argjson watts "$3" --argjson percent "${4:-100}" \
		'.capacity.regions[] | select(.name == $region) | .product == $product and .share_w == $watts and .armed_w * 100 >= $watts * $percent and .devices.fallback == 0'; do
		sleep 1
	done
}
await_armed SE3 static 50000
await_armed SE4 static 20000
