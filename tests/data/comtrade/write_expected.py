"""Writes NAME.csv for each NAME.cfg in the current directory: some rows as the `comtrade` package reads them."""

from pathlib import Path

import comtrade

ROW_COUNT_MAX = 40

for path in Path().glob("*.cfg"):
    record = comtrade.load(str(path), use_double_precision=True)
    rows = list(zip(record.time, *record.analog, *record.status, strict=True))
    lines = [",".join([repr(time_s), *(f"{value:.9g}" for value in values)]) for time_s, *values in rows]
    path.with_suffix(".csv").write_text("\n".join(lines[:: len(lines) // ROW_COUNT_MAX]) + "\n")
