package virtual

import "testing"

func TestLoadsLeaveAProductForBatteriesAsFastAsThoseTakeOver(t *testing.T) {
	playSeeds(t, 3, `name: loads-leave, duration: 25s, contract: {lease: 12s}, fleet: {mix: {battery: 0.15, water_heater: 0.85}},
		regions: [{name: north, devices: 100, mw: 0.01}, {name: south, devices: 600, mw: 0.1}],
		amendments: [{at: 5s, products: {south: nordic-fcr-d-up}}]`)
}

func TestARegionThatShrinksAsItTurnsKeepsItsEarlierPlans(t *testing.T) {
	playSeeds(t, 8, `name: shrink-and-turn, duration: 45s, contract: {lease: 30s}, network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01},
		regions: [{name: north, devices: 200, mw: 0.063, product: droop}, {name: south, devices: 120, mw: 0.0175, product: nordic-fcr-d-up}],
		amendments: [{at: 5s, mw: {north: 0.035, south: 0.0315}, products: {north: nordic-fcr-d-up, south: nordic-fcr-d-up-static}}]`)
}

func TestLoadsKeepTheirPlansInASwapUntilBatteriesHaveRoom(t *testing.T) {
	playSeeds(t, 3, `name: loads-swap, duration: 30s, contract: {lease: 20s}, fleet: {mix: {battery: 0.3, water_heater: 0.2, ev_charger: 0.5}},
		regions: [{name: north, devices: 400, mw: 0.06, product: droop}, {name: south, devices: 400, mw: 0.06, product: nordic-fcr-d-up}],
		amendments: [{at: 5s, products: {north: nordic-fcr-d-up, south: droop}}]`)
}
