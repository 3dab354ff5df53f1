# Far more FCR-N is sold than the batteries can follow, so the quarter-hour's true error is many points.
name: fcr-n-strays
seed: 64
duration: 6m
contract: {product: nordic-fcr-d-up, lease: 60s}
regions: [{name: north, devices: 20, mw: 0.002}]
fleet: {homes: measured, start: "11:00", mix: {battery: 1, water_heater: 0, ev_charger: 0}, managed: {spot: 0.5, self_consumption: 0.5, continuous: true, charge: 0.5}}
frequency: {points: [[0s, 50], [80s, 49.94], [130s, 50.06], [200s, 49.95], [240s, 50]]}
continuous: {product: nordic-fcr-n, sales: [{at: 80s, for: 120s, mw: {north: 0.06}}]}
