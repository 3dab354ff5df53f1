# The world round docs/operating.md, called from its comments.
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
	EOF
	mkdir "$MACHINES/homes"
	prearm sim host homes.yaml --profile "$PREARM_PROFILE" --out homes --start "$(date -u +%FT%TZ)" >"$MACHINES/homes/log" 2>&1 &
	until every_home_leased; do
		kill -0 $!
		sleep 1
	done
}

# A device has a record only if it was enrolled before the dip, and the dip is
# over only after 5 s of calm: so it is recorded as it happens.
record_a_dip() {
	echo t,hz
	for hz in 50 49.6 50 50 50 50 50 50; do
		echo "$(date -u +%FT%T.%3NZ),$hz"
		sleep 1
	done
}

destroy() {
	ssh "$1" systemctl kill prearm-node
	rm -r "${MACHINES:?}/$1"
}
