# Liars are among the homes that move, between two dips.
name: liars-move
seed: 1
duration: 120s
contract: {lease: 12s}
regions: [{name: north, devices: 60, mw: 0.02}, {name: south, devices: 30, mw: 0.01}]
fleet: {hostile: {share: 0.05}}
frequency: {points: [[0s, 50], [3s, 50], [4s, 49.6], [8s, 49.6], [9s, 50], [70s, 50], [71s, 49.6], [75s, 49.6], [76s, 50]]}
growth: [{at: 20s, move: {from: north, to: south, devices: 30}}]
