"""Writes the expected values of tests/inverter/oracles.rs from two independent tools.

Usage: pip install opender==2.2.0 osqp==1.1.3 scipy && python generate.py
"""

import csv
import math
import random
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import osqp
from opender import DER, DER_BESS
from scipy import sparse

PERIOD_S = 0.002
HORIZON = 10


def write_table(name, header, rows):
    with open(Path(__file__).with_name(name), "w", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows([header.split(), *rows])


def create_der(dispatch_pu, volt_var=0, volt_watt=0):
    """Returns a battery with the site's ratings, after one step on a nominal grid."""
    DER.t_s = PERIOD_S
    der = DER_BESS()
    settings = der.der_file
    settings.NP_VA_MAX = settings.NP_APPARENT_POWER_CHARGE_MAX = 2750e3
    settings.NP_P_MAX = settings.NP_P_MAX_CHARGE = 2500e3
    settings.NP_Q_MAX_INJ = settings.NP_Q_MAX_ABS = 1210e3
    settings.NP_BESS_CAPACITY = 5e6
    settings.initialize_NP_Q_CAPABILTY_BY_P_CURVE()
    settings.QV_MODE_ENABLE = bool(volt_var)
    settings.PV_MODE_ENABLE = bool(volt_watt)
    der.update_der_input(v_pu=1, f=60, p_dem_pu=dispatch_pu)
    der.run()
    return der


def generate_responses():
    droop = [(0, 0, p, 1, f) for p, f in [(0, 59.5), (0, 59.98), (0.5, 60.5), (-0.4, 59), (0.2, 61), (0.9, 58.6)]]
    volt_var = [(1, 0, 0, v, 60) for v in (0.9, 0.95, 1.01, 1.05, 1.09)]
    volt_watt = [(0, 1, p, v, 60) for p, v in [(1, 1.05), (1, 1.08), (0.6, 1.095)]]
    combined = [(1, 1, 0.8, 1.08, 59.5), (1, 0, 0.3, 0.94, 60.4)]
    for case in droop + volt_var + volt_watt + combined:
        has_volt_var, has_volt_watt, dispatch_pu, voltage_pu, frequency_hz = case
        der = create_der(dispatch_pu, has_volt_var, has_volt_watt)
        der.update_der_input(v_pu=voltage_pu, f=frequency_hz)
        for period in range(1, 7501):
            der.run()
            if period in (500, 2500, 7500):
                yield *case, period, f"{der.p_out_w / 1e3:.2f}", f"{der.q_out_var / 1e3:.2f}"


def generate_trips():
    """Holds each excursion for up to 310 s. A trip period of 0 means no trip."""
    voltages = [(v, 60) for v in (1.25, 1.15, 1.09, 0.89, 0.8, 0.4)]
    frequencies = [(1, f) for f in (62.5, 61.5, 61.1, 58.6, 58, 56)]
    for voltage_pu, frequency_hz in voltages + frequencies:
        der = create_der(0)
        der.update_der_input(v_pu=voltage_pu, f=frequency_hz)
        has_ceased, trip_period = False, 0
        for period in range(1, 155_001):
            der.run()
            has_ceased |= der.der_status == "Momentary Cessation"
            if der.der_status == "Trip":
                trip_period = period
                break
        yield voltage_pu, frequency_hz, int(has_ceased), trip_period


def generate_enter_service() -> Iterator[tuple[float, float, int, str]]:
    """A trip, 330 s of normal grid, 120 s at another frequency, and 60 s of normal grid. Times count from the trip."""
    periods_per_s = 50
    for dispatch_pu, frequency_hz in [(1, 60), (1, 60.1), (1, 59.9), (-1, 60.1), (-0.3, 59.5), (0.05, 60.1)]:
        der = create_der(dispatch_pu)
        DER.t_s = 1 / periods_per_s
        der.update_der_input(f=56)
        while der.der_status != "Trip":
            der.run()
        for time_s in range(1, 511):
            der.update_der_input(f=frequency_hz if 330 < time_s <= 450 else 60)
            for _ in range(periods_per_s):
                der.run()
            if time_s in (299, 310, 330, 335, 360, 450, 510):
                yield dispatch_pu, frequency_hz, time_s, f"{der.p_out_w / 1e3:.2f}"


def solve_mpc(period_us, power, previous, reference, lower, upper, step_max):
    """Keeps the predicted powers as variables, so that it shares no algebra with the Rust solver."""
    decay = math.exp(-period_us / 20_000)
    identity, shift, first = np.eye(HORIZON), np.eye(HORIZON, k=-1), np.eye(HORIZON)[0]
    zero, ones, difference = 0 * identity, np.ones(HORIZON), identity - shift
    hessian = np.block([[0.1 * difference.T @ difference, zero], [zero, identity]])
    gradient = np.concatenate([-0.1 * previous * first, -reference * ones])
    constraints = np.block([[(decay - 1) * identity, identity - decay * shift], [identity, zero], [difference, zero]])
    bounds = [
        np.concatenate([decay * power * first, limit * ones, previous * first + step * ones])
        for limit, step in [(lower, -step_max), (upper, step_max)]
    ]
    solver = osqp.OSQP()
    solver.setup(
        sparse.csc_matrix(hessian),
        gradient,
        sparse.csc_matrix(constraints),
        *bounds,
        eps_abs=1e-11,
        eps_rel=1e-11,
        max_iter=2_000_000,
        verbose=False,
    )
    result = solver.solve()
    assert result.info.status == "solved", result.info.status
    return result.x[:HORIZON]


def generate_mpc():
    generator = random.Random(1)
    problems = [(2000, 0, 0, 0.01, -1, 1, 0.01), (2000, 0, 0, 1, -1, 1, 0.01), (2000, 0.9, 0.97, 1, -1, 1, 0.01)]
    while len(problems) < 120:
        period_us = generator.choice([500, 2000, 2000, 2000, 20_000])
        step_max = period_us / 200_000
        spread = step_max * generator.choice([0.3, 1, 3, 10])
        reference = generator.uniform(-1, 1)
        power, previous = (reference + generator.uniform(-spread, spread) for _ in range(2))
        lower = max(-1, min(reference, previous) - generator.choice([0, generator.uniform(0, spread), 2]))
        upper = min(1, max(reference, previous) + generator.choice([0, generator.uniform(0, spread), 2]))
        if lower <= previous <= upper:
            problems.append((period_us, *(round(x, 5) for x in (power, previous, reference, lower, upper, step_max))))
    for problem in problems:
        yield *problem, *(f"{value:.9f}" for value in solve_mpc(*problem))


write_table(
    "osqp.csv",
    "period_us power previous_input reference lower upper step_max "
    + " ".join(f"input_{step}" for step in range(HORIZON)),
    generate_mpc(),
)
write_table(
    "opender_responses.csv",
    "volt_var volt_watt dispatch_pu voltage_pu frequency_hz period_count active_power_kw reactive_power_kvar",
    generate_responses(),
)
write_table("opender_trips.csv", "voltage_pu frequency_hz has_ceased trip_period", generate_trips())
write_table("opender_enter_service.csv", "dispatch_pu frequency_hz time_s active_power_kw", generate_enter_service())
