# AlphaESS SMILE and Storion, through their dispatch registers. The unit id is usually 85.
# From the tables of several open-source integrations. Not tried on a real inverter.
draw_w: [{at: 0x126, format: int16, scale: -1}]
charge_percent: {at: 0x102, scale: 0.1}
# The battery's limits, as a power and as a current at its voltage.
max_export_w: [{at: 0x12d, may_be_blank: true}, {at: 0x112, scale: 0.1, times: {at: 0x100, scale: 0.1}}]
max_import_w: [{at: 0x12c, may_be_blank: true}, {at: 0x111, scale: 0.1, times: {at: 0x100, scale: 0.1}}]
# The owner's reserve. The maker's table counts it in tenths, and some firmware in percent, as it does the charge at which charging stops.
floor_percent: {at: 0x850}
floor_unit_like: {at: 0x855}
faults:
  - {at: 0x440, unless: [1], may_be_blank: true}   # the inverter is not on line
  - {at: 0x11e, format: uint32}                    # the battery's
solar_w: [{at: 0x41f, format: uint32}, {at: 0x423, format: uint32}, {at: 0x427, format: uint32}, {at: 0x42b, format: uint32}]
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
