# A battery inverter with SunSpec model 124, and no solar panels of its own.
# From the published models. Not tried on a real inverter.
draw_w:                                                           # W
  - {model: [101, 102, 103], at: 14, format: int16, exponent_at: 15, scale: -1, or: {model: [111, 112, 113], at: 22, format: float32, scale: -1}}
charge_percent: {model: [124], at: 8, exponent_at: 22}            # ChaState
max_export_w: {model: [124], at: 2, exponent_at: 18}              # WChaMax
hz: {model: [101, 102, 103], at: 16, exponent_at: 17, or: {model: [111, 112, 113], at: 24, format: float32}}
held: {model: [124], at: 5}                                       # StorCtl_Mod
timer_s: {model: [124], at: 15}                                   # InOutWRte_RvrtTms
hold:
  - {model: [124], at: 15, set: timer_s}
  # OutWRte and InWRte are limits, in percent of WChaMax. Set to meet, they leave one power.
  - {model: [124], at: 12, format: int16, exponent_at: 25, scale: -1, set: draw_w, percent_of: {model: [124], at: 2, exponent_at: 18}}
  - {model: [124], at: 13, format: int16, exponent_at: 25, set: draw_w, percent_of: {model: [124], at: 2, exponent_at: 18}}
  - {model: [124], at: 5, value: 3}
release:
  - {model: [124], at: 5, value: 0}
  # Until the owner's own rates are put back, whoever turned a limit on would force our last power.
  - {model: [124], at: 12, format: int16, exponent_at: 25, value: 100}
  - {model: [124], at: 13, format: int16, exponent_at: 25, value: 100}
