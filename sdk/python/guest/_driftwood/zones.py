"""Reads a value of `TZ` as glibc does, and gives the periods into which that zone divides time."""

import calendar
import datetime
import os
import re
from typing import NamedTuple

# A project's own `tzdata` comes first, so that it can have newer rules than the SDK's.
DIRECTORIES = ("/0/tzdata/zoneinfo", "/1/zoneinfo-data")

# The calendar repeats after this, weekdays included, and so does any rule.
CYCLE_YEARS = 400
BEGINNING_S = -(1 << 63)
DAY_S = 86400
EPOCH = datetime.date(1970, 1, 1).toordinal()

NAME, TIME = r"[A-Za-z]{3,}|<[-+A-Za-z0-9]{3,}>", r"[-+]?\d+(?::\d+){0,2}"
CHANGE = rf"(?:,(M\d+\.[1-5]\.[0-6]|J?\d+)(?:/({TIME}))?)?"
RULE = rf"({NAME})(?:({TIME})(?:({NAME})({TIME})?{CHANGE}{CHANGE})?)?"


class Period(NamedTuple):
    start_s: int
    offset_s: int
    is_dst: bool
    name: str


class Zone(NamedTuple):
    periods: list[Period]
    # From then on, each cycle is like the one before. `periods` covers the first.
    repeats_from_s: int


def read(value: str) -> Zone:
    """A value that is neither a file nor a rule means UTC."""
    value = value.removeprefix(":") or "UTC"
    # Linux has each zone twice more. Those under `right` are for a clock that counts leap seconds, which ours does not.
    name = re.sub(r"^(posix|right)/", "", value.removeprefix("/usr/share/zoneinfo/"))
    for path in (os.path.join(directory, name) for directory in DIRECTORIES):
        if os.path.isfile(path):
            try:
                return _from_file(path)
            except ValueError:
                break
    return _continued([], "UTC" if value == "/etc/localtime" else value)


def _from_file(path: str) -> Zone:
    # Most programs have no zone, and are spared this import.
    from zoneinfo._common import load_data

    with open(path, "rb") as file:
        kinds, starts, offsets, are_dst, names, rule = load_data(file)
    changes = zip([BEGINNING_S, *starts], [0, *kinds], strict=True)
    periods = [Period(start, offsets[kind], bool(are_dst[kind]), names[kind]) for start, kind in changes]
    return _continued(periods, (rule or b"").decode())


def _continued(periods: list[Period], rule: str) -> Zone:
    """`rule` is as in POSIX, such as `CET-1CEST,M3.5.0,M10.5.0/3`. It holds after the last of `periods` begins."""
    parts = re.match(RULE, rule)
    name, offset, summer_name, summer_offset, start, start_at, end, end_at = parts.groups("") if parts else [""] * 8
    winter = Period(BEGINNING_S, -_seconds(offset or "0"), False, name.strip("<>"))
    periods = periods or [winter]
    last_s = periods[-1].start_s
    first_year = datetime.date.fromordinal(EPOCH + max(last_s, 0) // DAY_S).year
    if summer_name:
        summer_s = -_seconds(summer_offset) if summer_offset else winter.offset_s + 3600
        summer = Period(0, summer_s, True, summer_name.strip("<>"))
        # With no days given, they are those of the United States.
        changes = [
            (summer, start or "M3.2.0", _seconds(start_at or "2") - winter.offset_s),
            (winter, end or "M11.1.0", _seconds(end_at or "2") - summer.offset_s),
        ]
        later = [
            Period(_day(day, year) * DAY_S + at_s, *period[1:])
            for year in range(first_year, first_year + CYCLE_YEARS + 3)
            for period, day, at_s in changes
        ]
        later.sort(key=lambda period: period.start_s)
        if last_s == BEGINNING_S:
            periods = [later[1]._replace(start_s=BEGINNING_S)]
        periods += (period for period in later if period.start_s > last_s)
    return Zone(periods, _day("0", first_year + 2) * DAY_S)


def _seconds(text: str) -> int:
    seconds = sum(abs(int(part)) * unit for part, unit in zip(text.split(":"), (3600, 60, 1), strict=False))
    return -seconds if text.startswith("-") else seconds


def _day(text: str, year: int) -> int:
    """Days since 1970. `M3.5.0` is March's last Sunday, and `J60` is 1 March, whereas `59` may be 29 February."""
    if text.startswith("M"):
        month, week, weekday = map(int, text[1:].split("."))
        month = min(max(month, 1), 12)
        first = datetime.date(year, month, 1).toordinal()
        day = (weekday - first) % 7 + 7 * (week - 1)
        if week == 5 and day >= calendar.monthrange(year, month)[1]:
            day -= 7
        return first + day - EPOCH
    day = int(text.removeprefix("J"))
    if text.startswith("J") and not (day >= 60 and calendar.isleap(year)):
        day -= 1
    return datetime.date(year, 1, 1).toordinal() + day - EPOCH
