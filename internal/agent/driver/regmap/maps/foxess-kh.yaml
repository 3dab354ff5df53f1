# FoxESS KH, through its remote control registers. The unit id is usually 247.
# From a copy of the maker's table. Not tried on a real inverter.
# The setpoint is taken to be the whole inverter's export, solar panels included. Sources differ on its sign:
# if the probe finds that the battery charges, take the scale off register 44002 in a copy of this file.
draw_w: [{at: 31008, format: int16, scale: -1}]
charge_percent: {at: 31024}
floor_percent: {at: 41011}   # the least charge while on the grid
# The currents that the battery allows, and that the installer does, at its voltage.
max_export_w:
  - {at: 31026, scale: 0.1, times: {at: 31020, format: int16, scale: 0.1}}
  - {at: 41008, scale: 0.1, times: {at: 31020, format: int16, scale: 0.1}}
max_import_w:
  - {at: 31025, scale: 0.1, times: {at: 31020, format: int16, scale: 0.1}}
  - {at: 41007, scale: 0.1, times: {at: 31020, format: int16, scale: 0.1}}
faults: [{at: 31027, unless: [3], may_be_blank: true}]   # its state is not "normal"
solar_w: [{at: 31002, format: int16}, {at: 31005, format: int16}, {at: 31041, format: int16}, {at: 31044, format: int16}]
draw_has_solar: true
hz: {at: 31009, scale: 0.01}
held: {at: 44000}
timer_s: {at: 44001}
hold:
  - {at: 44001, set: timer_s}
  - {at: 44002, format: int16, scale: -1, set: draw_w, alone: true}
  - {at: 44000, value: 1}
release: [{at: 44000, value: 0}]
