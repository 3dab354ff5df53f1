# The world round docs/guides, called from their comments.
set -euxo pipefail
touch prearm.deb

every_home_leased() {
	test "$(prearm status --json | jq .capacity.fleet.devices.leased)" = 1200
}

start_homes() {
	cat >homes.yaml <<-EOF
		name: homes
		duration: 1h
		contract: {lease: 12s}
		regions: [{name: north, devices: 800, mw: 0.6}, {name: coast, devices: 400, mw: 0.3}]
		frequency: {points: [[0s, 50], [1s, 49.6], [3s, 49.6], [4s, 50]]}
	EOF
	prearm clock trust wall
	mkfifo start
	mkdir "$MACHINES/homes"
	prearm sim host homes.yaml --profile "$PREARM_PROFILE" --out homes --start - <>start >"$MACHINES/homes/log" 2>&1 &
	until every_home_leased; do
		kill -0 $!
		sleep 1
	done
}

# The homes see the dip as it is recorded. It is over after 5 s of calm, and they then report.
record_a_dip() {
	local second
	second=$(($(date +%s) + 1))
	date -u -d "@$second" +%FT%TZ >start
	echo t,hz
	for hz in 50 49.6 49.6 49.6 50 50 50 50 50 50 50 50 50 50 50; do
		echo "$(date -u -d "@$second" +%FT%TZ),$hz"
		second=$((second + 1))
		sleep 1
	done
}

destroy() {
	ssh "$1" systemctl kill prearm-node
	rm -r "${MACHINES:?}/$1"
}
