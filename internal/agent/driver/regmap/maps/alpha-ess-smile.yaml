# AlphaESS SMILE and Storion, through their dispatch registers. The unit id is usually 85.
# From the tables of several open-source integrations. Not tried on a real inverter.
draw_w: [{at: 0x126, format: int16, scale: -1}]
charge_percent: {at: 0x102, scale: 0.1}
held: {at: 0x880}
timer_s: {at: 0x887, format: uint32}
stops_at_percent: 10
# A dispatch is one request. Some models take no parameter until it is started, and a start alone would repeat the last one.
hold:
  - {at: 0x880, value: 1}
  - {at: 0x881, format: int32, zero: 32000, scale: -1, set: draw_w}
  - {at: 0x883, format: int32, zero: 32000, value: 0}   # reactive power
  - {at: 0x885, value: 2}                               # mode: at that power, towards a state of charge
  - {at: 0x886, scale: 0.4, value: 10}                  # that state of charge, in percent
  - {at: 0x887, format: uint32, set: timer_s}
hold_charging:
  - {at: 0x880, value: 1}
  - {at: 0x881, format: int32, zero: 32000, scale: -1, set: draw_w}
  - {at: 0x883, format: int32, zero: 32000, value: 0}
  - {at: 0x885, value: 2}
  - {at: 0x886, scale: 0.4, value: 100}
  - {at: 0x887, format: uint32, set: timer_s}
release: [{at: 0x880, value: 0}]
