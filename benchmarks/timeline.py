#!/usr/bin/env python3
"""Draws delay and throughput second by second, from the reports of labs that ran at the same time.

    timeline.py TITLE REPORT.json... > PLOT.svg

A report is what `driftwood-lab run --json` prints. Only the seconds that all of them cover are drawn.
"""

import json
import math
import sys
from html import escape
from pathlib import Path

LEFT, RIGHT = 80, 600
DELAY_TOP, DELAY_BOTTOM, RATE_TOP, RATE_BOTTOM = 40, 250, 290, 350
LINES = [("max_ms", "worst", "#b2361f"), ("p99_ms", "p99", "#d98e04"), ("p50_ms", "p50", "#1f6fb2")]


def merge(reports):
    """For each second: the sum of the labs' events, and the worst of their delays."""
    began = max(report["began_unix_s"] for report in reports)
    timelines = [report["timeline"][round(began - report["began_unix_s"]) :] for report in reports]
    return [
        {key: max(lab[key] for lab in labs) for key, _, _ in LINES}
        | {"count": sum(lab["events"] for lab in labs)}
        for labs in zip(*timelines)
    ]


def scale(low, high, start, end):
    return lambda value: round(start + (value - low) / (high - low) * (end - start), 1)


def text(x, y, words, anchor="start", colour="#000"):
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{colour}">{escape(words)}</text>'


def rule(y, label):
    return f'<path d="M{LEFT} {y}H{RIGHT}" stroke="#ddd"/>' + text(LEFT - 8, y + 4, label, "end")


def line(x, ys, colour):
    points = " ".join(f"{x(second)},{y}" for second, y in enumerate(ys))
    return f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="2"/>'


def delays(seconds, x):
    low = math.floor(math.log10(min(it["p50_ms"] for it in seconds if it["count"])))
    high = math.ceil(math.log10(max(it["max_ms"] for it in seconds)))
    y = scale(low, high, DELAY_BOTTOM, DELAY_TOP)
    yield from (rule(y(power), f"{10**power:,g} ms") for power in range(low, high + 1))
    for key, label, colour in LINES:
        ys = [y(math.log10(max(it[key], 10**low))) for it in seconds]
        yield line(x, ys, colour) + text(RIGHT + 8, ys[-1] + 4, label, colour=colour)
    second, worst = max(enumerate(it["max_ms"] for it in seconds), key=lambda it: it[1])
    yield text(x(second), y(math.log10(worst)) - 6, f"{worst:,.0f} ms", "middle", LINES[0][2])


def rates(seconds, x):
    counts = [it["count"] for it in seconds]
    usual = sorted(counts)[len(counts) // 2]
    y = scale(0, max(counts), RATE_BOTTOM, RATE_TOP)
    yield rule(y(0), "0") + rule(y(usual), f"{usual:,}")
    yield line(x, map(y, counts), "#444") + text(RIGHT + 8, y(counts[-1]) + 4, "events/s")


def draw(title, seconds):
    x = scale(0, len(seconds) - 1, LEFT, RIGHT)
    yield '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 680 400" font-family="sans-serif" font-size="12">'
    yield f'<title>{escape(title)}</title><rect width="680" height="400" fill="#fff"/>'
    yield text(LEFT, 20, title)
    yield from delays(seconds, x)
    yield from rates(seconds, x)
    for second in range(0, len(seconds), 10 * math.ceil(len(seconds) / 120)):
        yield text(x(second), RATE_BOTTOM + 18, str(second), "middle")
    yield text((LEFT + RIGHT) // 2, RATE_BOTTOM + 40, "Seconds", "middle") + "</svg>"


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    reports = [json.loads(Path(path).read_text()) for path in sys.argv[2:]]
    print("\n".join(draw(sys.argv[1], merge(reports))))
