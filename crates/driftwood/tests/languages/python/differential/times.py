"""Local time, named zones and `strftime`. The dates are of years whose rules no new release of the zones will change."""

import hashlib
import itertools
import os
import sqlite3
import string
import time
from datetime import date, datetime, timezone
from zoneinfo import ZoneInfo, available_timezones

from tools import outcome

# Read before any case has called `tzset`.
AT_START = time.tzname, datetime(2020, 7, 1, 9).astimezone(timezone.utc).hour

NAMES = ["America/New_York", ":Europe/Berlin", "Australia/Lord_Howe", "Asia/Kolkata", "UTC", "", "No/Such_Zone"]
RULES = ["JST-9", "<-0330>3:30", "AAA3BBB,J60/1:30,300/-2", "NZST-12NZDT,M9.5.0,M4.1.0/3", "CET-1CEST,M3.5.0,M10.5.0/3"]


def under(zones, use):
    results = {}
    for zone in zones:
        os.environ["TZ"] = zone
        time.tzset()
        results[zone] = use()
    return results


def digest(values):
    return hashlib.sha256(repr(list(values)).encode()).hexdigest()[:12]


def describe(instant):
    local = time.localtime(instant)
    return tuple(local), local.tm_zone, local.tm_gmtoff


def case_the_manifests_zone_holds_from_the_start():
    return AT_START


def case_the_variables_of_time():
    return under(NAMES + RULES, lambda: (time.timezone, time.altzone, time.daylight, time.tzname))


def case_the_other_names_of_a_zone():
    names = ["posix/Europe/Berlin", ":/usr/share/zoneinfo/posix/Asia/Tokyo", "right/Europe/Berlin", "posix/No/Such_Zone"]
    return under(names, lambda: describe(1593568800)[1:])


def case_every_hour_of_a_leap_year():
    return under(NAMES + RULES, lambda: digest(map(describe, range(1577836800, 1609459200, 3600))))


def case_long_ago_and_far_ahead():
    long_ago = under(NAMES, lambda: [describe(instant) for instant in (-(2**33), -(10**9), 0)])
    return long_ago, under(RULES, lambda: digest(map(describe, range(10**8, 25 * 10**10, 10**8 + 7))))


def case_times_that_happen_twice_or_never():
    def convert(*fields):
        moments = [datetime(*fields, fold=fold) for fold in (0, 1)]
        told = [time.mktime((*fields, 0, 0, 0, is_dst)) for is_dst in (0, 1)]
        return [(it.timestamp(), repr(datetime.fromtimestamp(it.timestamp()))) for it in moments], told

    days = [(2020, 3, 8, 2, 30), (2020, 11, 1, 1, 30), (2020, 3, 29, 2, 30), (2020, 10, 25, 2, 30), (2020, 7, 1, 0, 0)]
    return under(NAMES[:2], lambda: [convert(*fields) for fields in days])


def case_all_that_asks_for_local_time():
    def ask():
        sql = sqlite3.connect(":memory:").execute("select datetime(1593568800, 'unixepoch', 'localtime')").fetchone()
        formatted = time.strftime("%Z %z %s", time.localtime(1593568800)), time.strftime("%Z", time.gmtime(0))
        is_now_local = abs(datetime.now().timestamp() - time.time()) < 600
        out_of_range = time.mktime((2020, 14, 35, 25, 0, 0, 0, 0, -1))
        aware = datetime(2020, 7, 1).astimezone()
        return sql, formatted, is_now_local, out_of_range, repr(aware), date.fromtimestamp(1593568800), time.ctime(0)

    return under(NAMES, ask)


def case_sqlites_modifiers():
    def ask():
        database = sqlite3.connect(":memory:")
        chains = [["localtime"], ["UTC"], ["+1 day", "LocalTime", "start of day", "utc"], ["localtimes"], ["utc", None]]
        chains += [["localtime", only_first] for only_first in ("unixepoch", "AUTO", "julianday")]
        return [
            database.execute(f"select strftime('%Y-%m-%d %H:%M:%f', ?{', ?' * len(chain)})", [start, *chain]).fetchone()
            for start in ("2020-03-08 02:30:00.123", "2020-11-01 01:30", "2020-11-01 05:59:59.999", "1900-07-01", "2050-03-20", "no date")
            for chain in chains
        ]

    return under(NAMES, ask)


def case_named_zones():
    hours = [str(datetime.fromtimestamp(1593568800, ZoneInfo(name))) for name in ("Europe/Berlin", "UTC")]
    return hours, outcome(ZoneInfo, "No/Such_Zone"), "Asia/Tokyo" in available_timezones()


def case_every_directive_with_every_flag():
    def formatted(letter):
        parts = itertools.product(["", "-", "_", "0", "^", "#", "^_"], ["", "1", "9"], ["", "E", "O"])
        formats = [f"[%{flags}{width}{modifier}{letter}]" for flags, width, modifier in parts if flags + modifier != "#E"]
        return digest(time.strftime(it, time.localtime(instant)) for it in formats for instant in (1609502401, 1577739840))

    return under(NAMES[:1], lambda: {letter: formatted(letter) for letter in string.ascii_letters + "%+:"})


def case_odd_formats_and_fields():
    moment = datetime(2020, 3, 5, 19, 4)
    formats = [f"{moment:Today is %A, and it is%l:%M %p}", moment.strftime("%B: 100%"), moment.strftime("%é 年%-m %f%z%Z")]
    fields = [(2020, 0, 0, 0, 0, 61, 9, 0, -1), (2020, 1, 1, 0, 0, 0, -1, 1, 1), (2020, 13, 1, 0, 0, 0, 0, 1, 0), (1,), None]
    return formats, outcome(time.strftime, b"%d"), [outcome(time.strftime, "%F %T %a %j %Z %z", it) for it in fields]
