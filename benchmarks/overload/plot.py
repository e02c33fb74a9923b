"""Draws goodput and p99 against the offered load, from sweeps that were saved with --out.

    python3 -m overload.plot overload.svg before=old.json after=new.json

A name may come twice. Sweeps of the same agent and transport share a column. It needs matplotlib.
"""

import json
import sys
from pathlib import Path
from typing import Any

from matplotlib import pyplot, ticker

COLOURS = ["#8a8f98", "#1f6feb", "#d1780f"]
TITLES = {"go": "Go", "python": "Python", "http": "HTTP", "ws": "WebSockets"}


def main() -> None:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    sweeps = [it.split("=", 1) for it in sys.argv[2:]]
    names = list(dict.fromkeys(name for name, _ in sweeps))
    columns: dict[str, list[tuple[str, Any]]] = {}
    for name, path in sweeps:
        sweep = json.loads(Path(path).read_text())
        title = f"{TITLES[sweep['agent']]} over {TITLES[sweep['transport']]}"
        columns.setdefault(title, []).append((name, sweep["rows"]))

    pyplot.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "", "font.size": 9})
    size = (max(6, 1 + 2.6 * len(columns)), 4.6)
    figure, axes = pyplot.subplots(
        2, len(columns), sharex="col", squeeze=False, figsize=size, layout="constrained"
    )
    for (title, lines), good, delay in zip(columns.items(), *axes, strict=True):
        for name, rows in lines:
            style = {"label": name, "color": COLOURS[names.index(name)], "marker": "."}
            offered = [it["offered"] for it in rows]
            good.plot(offered, [it["good"] for it in rows], **style)
            delay.plot(offered, [it["p99_ms"] for it in rows], **style)
        good.set(title=title, ylim=(0, None), xlim=(0, None))
        delay.set(xlabel="Turns offered a second", yscale="log", ylim=(5, 30_000))
        delay.yaxis.set_major_formatter(ticker.StrMethodFormatter("{x:,.0f}"))
        for it in (good, delay):
            it.spines[["top", "right"]].set_visible(False)
            it.grid(alpha=0.25)
    axes[0][0].set_ylabel("Good turns a second")
    axes[1][0].set_ylabel("Tokens' delay at p99, ms")
    axes[0][0].legend(frameon=False)
    figure.savefig(sys.argv[1], metadata={"Date": None} if sys.argv[1].endswith(".svg") else None)


main()
