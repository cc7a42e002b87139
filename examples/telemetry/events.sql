-- Readings from 200,000 devices of eight kinds, all about equally talkative. Each kind has its own sensors, so a row
-- fills about 5 of the 43 sensor columns.

-- A number in [0, 1) that depends on h and on the label k.
CREATE MACRO unit(h, k) AS (hash(xor(h::UBIGINT, hash(k::BIGINT))) % 1000000007)::DOUBLE / 1000000007;
CREATE MACRO pick(x, n) AS floor(x * n)::BIGINT;

-- Bell-shaped within middle +- spread. One reading in twenty is missing.
CREATE MACRO sensor(fitted, h, k, middle, spread, digits) AS
  CASE WHEN fitted AND unit(h, k) >= 0.05
       THEN round(middle + spread * (unit(h, k + 100) - unit(h, k + 200)), digits) + 0.0 END;

CREATE MACRO kind_name(n) AS ['thermostat', 'meter', 'pump', 'truck', 'inverter', 'weather', 'charger', 'freezer'][n + 1];
CREATE MACRO network_name(n) AS ['lte', 'wifi', 'lora', 'ethernet'][n + 1];

-- A device keeps its kind, model, network and site, and a site its region. Firmware moves on every 60 days.
CREATE MACRO events(seed, first, count, from_ms, to_ms) AS TABLE
WITH numbered AS (
  SELECT (from_ms + (n - first) * (to_ms - from_ms) // count)::BIGINT AS at_ms, hash(hash(n) // 2 + seed::UBIGINT) AS h
  FROM range(first, first + count) numbers(n)),
sent AS (SELECT *, pick(unit(h, 1), 200000) AS d, unit(h, 2) AS health FROM numbered),
placed AS (SELECT *, kind_name(pick(unit(d, 3), 8)) AS kind, pick(unit(d, 4), 2000) AS s FROM sent)
SELECT at_ms AS __time,
       'dev-' || d AS device,
       kind,
       kind || '-mk' || pick(unit(d, 5), 12) AS model,
       'v' || (at_ms // 86400000 - pick(unit(d, 6), 200)) // 60 AS firmware,
       'site-' || s AS site,
       'region-' || s % 24 AS region,
       network_name(pick(unit(d, 7), 4)) AS network,
       CASE WHEN health < 0.96 THEN 'ok' WHEN health < 0.99 THEN 'degraded' ELSE 'fault' END AS status,
       CASE WHEN health >= 0.99 THEN 'E' || pick(unit(h, 8) * unit(h, 9), 300) END AS fault_code,
       (at_ms // 1000 + d * 7919) % 5000000 AS uptime_s,
       CASE WHEN health >= 0.96 THEN 1 + pick(unit(h, 10), 8) END AS retries,
       sensor(unit(d, 11) < 0.4, h, 12, 55, 45, 1) AS battery_pct,
       sensor(unit(d, 7) < 0.75, h, 13, -80, 35, 1) AS signal_dbm,
       unit(h, 14) * unit(h, 15) AS cpu_load,
       sensor(kind = 'thermostat', h, 20, 21, 4, 1) AS room_temp_c,
       sensor(kind = 'thermostat', h, 21, 21, 3, 1) AS setpoint_c,
       sensor(kind = 'thermostat', h, 22, 45, 25, 1) AS humidity_pct,
       sensor(kind = 'thermostat', h, 23, 700, 300, 0) AS co2_ppm,
       sensor(kind = 'thermostat', h, 24, 50, 50, 1) AS valve_open_pct,
       sensor(kind = 'meter', h, 25, 6, 6, 3) AS power_kw,
       sensor(kind = 'meter', h, 26, 230, 8, 1) AS voltage_v,
       sensor(kind = 'meter', h, 27, 26, 26, 2) AS current_a,
       sensor(kind = 'meter', h, 28, 0.9, 0.1, 3) AS power_factor,
       sensor(kind = 'meter', h, 29, 50, 0.2, 3) AS frequency_hz,
       sensor(kind = 'meter', h, 30, 0.1, 0.1, 4) AS energy_kwh,
       sensor(kind = 'pump', h, 31, 40, 35, 2) AS flow_lps,
       sensor(kind = 'pump', h, 32, 2, 1, 2) AS inlet_bar,
       sensor(kind = 'pump', h, 33, 7, 3, 2) AS outlet_bar,
       sensor(kind = 'pump', h, 34, 4, 4, 2) AS vibration_mms,
       sensor(kind = 'pump', h, 35, 60, 30, 1) AS bearing_temp_c,
       sensor(kind = 'pump', h, 36, 1500, 600, 0) AS shaft_rpm,
       sensor(kind = 'truck', h, 37, 50, 50, 1) AS speed_kmh,
       sensor(kind = 'truck', h, 38, 48, 12, 6) AS latitude,
       sensor(kind = 'truck', h, 39, 10, 20, 6) AS longitude,
       sensor(kind = 'truck', h, 40, 50, 50, 1) AS fuel_pct,
       sensor(kind = 'truck', h, 41, 88, 15, 1) AS coolant_c,
       sensor(kind = 'truck', h, 42, -5, 15, 1) AS cargo_temp_c,
       sensor(kind = 'truck', h, 43, 8, 1, 2) AS tyre_bar,
       sensor(kind = 'inverter', h, 44, 50, 50, 2) AS dc_kw,
       sensor(kind = 'inverter', h, 45, 48, 48, 2) AS ac_kw,
       sensor(kind = 'inverter', h, 46, 500, 500, 1) AS irradiance_wm2,
       sensor(kind = 'inverter', h, 47, 30, 35, 1) AS panel_temp_c,
       sensor(kind = 'inverter', h, 48, 20, 19, 2) AS insulation_mohm,
       sensor(kind = 'weather', h, 49, 12, 25, 1) AS air_temp_c,
       sensor(kind = 'weather', h, 50, 10, 10, 1) AS wind_ms,
       sensor(kind = 'weather', h, 51, 180, 180, 0) AS wind_deg,
       sensor(kind = 'weather', h, 52, 2, 2, 1) AS rain_mm,
       sensor(kind = 'weather', h, 53, 1010, 35, 1) AS pressure_hpa,
       sensor(kind = 'weather', h, 54, 30, 30, 1) AS pm25_ugm3,
       sensor(kind = 'charger', h, 55, 75, 75, 2) AS charge_kw,
       sensor(kind = 'charger', h, 56, 40, 40, 3) AS session_kwh,
       sensor(kind = 'charger', h, 57, 35, 25, 1) AS cable_temp_c,
       sensor(kind = 'charger', h, 58, 50, 50, 1) AS vehicle_soc_pct,
       sensor(kind = 'freezer', h, 59, -20, 6, 1) AS cabinet_temp_c,
       sensor(kind = 'freezer', h, 60, 30, 30, 0) AS door_open_s,
       sensor(kind = 'freezer', h, 61, 55, 45, 1) AS compressor_duty_pct,
       sensor(kind = 'freezer', h, 62, 3, 3, 2) AS frost_mm
FROM placed;
