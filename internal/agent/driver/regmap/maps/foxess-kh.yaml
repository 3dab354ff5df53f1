# FoxESS KH, through its remote control registers. The unit id is usually 247.
# From a copy of the maker's table. Not tried on a real inverter.
# The setpoint is taken to be the whole inverter's export, solar panels included. Sources differ on its sign:
# if the probe finds that the battery charges, take the scale off register 44002 in a copy of this file.
draw_w: [{at: 31008, format: int16, scale: -1}]
charge_percent: {at: 31024}
floor_percent: {at: 41011}   # the least charge while on the grid
hz: {at: 31009, scale: 0.01}
held: {at: 44000}
timer_s: {at: 44001}
hold:
  - {at: 44001, set: timer_s}
  - {at: 44002, format: int16, scale: -1, set: draw_w, alone: true}
  - {at: 44000, value: 1}
release: [{at: 44000, value: 0}]
