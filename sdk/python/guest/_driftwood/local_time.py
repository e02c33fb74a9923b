"""Gives `time` and `zoneinfo` the zones that WASI lacks. Importing this module applies it.

`datetime`, SQLite and extensions ask the C library for local time, so that is where the zone goes.
The build has changed the library to look it up in a table, which zones.wat in crates/driftwood draws.
"""

import os
import struct
import sys
import sysconfig
import time

from . import builtin, hooks, strftime, zones

# Where the C library finds the table's address.
TABLE_AT = 28

HALF_YEAR_S = 15_778_800
# As far as glibc looks for a time at which daylight saving is as `mktime` was told, and in its steps.
SEARCH_STEP_S, SEARCH_STEPS = 601_200, 381

_gmtime, _localtime, _strftime = time.gmtime, time.localtime, time.strftime
# The C library's `mktime` still knows no zone.
_timegm = time.mktime

# The C library points into these. Names stay, since a `struct tm` can outlive its zone.
_names: dict[str, bytes] = {}
_table = b""
_value: str | None = None


def start() -> None:
    """Called as a program starts."""
    tzset()
    if "PYTHONTZPATH" in os.environ and "zoneinfo" in sys.modules:
        sys.modules["zoneinfo"].reset_tzpath()


def tzset() -> None:
    global _table, _value
    if (value := os.environ.get("TZ")) == _value:
        return
    periods, repeats_from_s = zones.read(value or "")
    entries = (
        struct.pack("qiiI4x", start_s, offset_s, is_dst, hooks.address(_names.setdefault(name, name.encode())))
        for start_s, offset_s, is_dst, name in periods
    )
    table = struct.pack("qq", len(periods), repeats_from_s) + b"".join(entries)
    hooks.set_word(TABLE_AT, hooks.address(table))
    _table, _value = table, value

    january_s = int(time.time()) // (2 * HALF_YEAR_S) * 2 * HALF_YEAR_S
    january, july = _localtime(january_s), _localtime(january_s + HALF_YEAR_S)
    winter, summer = (july, january) if january.tm_gmtoff > july.tm_gmtoff else (january, july)
    vars(time).update(timezone=-winter.tm_gmtoff, altzone=-summer.tm_gmtoff, tzname=(winter.tm_zone, summer.tm_zone))
    vars(time).update(daylight=int(winter.tm_gmtoff != summer.tm_gmtoff))


def _gmtime_named(seconds: float | None = None, /) -> time.struct_time:
    return time.struct_time((*_gmtime(seconds), "GMT", 0))


def _mktime(fields: time.struct_time, /) -> float:
    wall_s, is_dst = int(_timegm(fields)), fields[8]
    # A time on the clock happens twice when that is set back, and never when it is set forward.
    nearby = [_localtime(wall_s + shift_s) for shift_s in (-zones.DAY_S, zones.DAY_S)]
    found = [it for it in nearby if _localtime(wall_s - it.tm_gmtoff).tm_gmtoff == it.tm_gmtoff] or nearby
    instant_s = wall_s - found[0].tm_gmtoff
    if is_dst < 0:
        return float(instant_s)
    steps = (sign * step for step in range(1, SEARCH_STEPS) for sign in (-1, 1))
    for times in (found, (_localtime(instant_s + step * SEARCH_STEP_S) for step in steps)):
        for it in times:
            if it.tm_isdst == (is_dst > 0):
                return float(wall_s - it.tm_gmtoff)
    return float(instant_s + (-3600 if is_dst else 3600))


def _format(format: str, /, *given: time.struct_time) -> str:
    # The original checks the types and the ranges.
    _strftime("" if isinstance(format, str) else format, *given)
    fields = given[0] if given else _localtime()
    year, month, day, hour, minute, second, weekday, day_of_year, is_dst = fields
    zone = getattr(fields, "tm_zone", None) or ("" if is_dst < 0 else time.tzname[is_dst > 0])
    offset_s = getattr(fields, "tm_gmtoff", None) or 0
    date_and_time = year, month or 1, day or 1, hour, minute, second
    return strftime.expand(format, strftime.Moment(*date_and_time, weekday % 7, day_of_year or 1, is_dst, zone, offset_s))


builtin.replace(time, gmtime=_gmtime_named, mktime=_mktime, strftime=_format, tzset=tzset)
vars(time).update(altzone=0, daylight=0, timezone=0, tzname=("UTC", "UTC"))
sysconfig.get_config_vars()["TZPATH"] = os.pathsep.join(zones.DIRECTORIES)
