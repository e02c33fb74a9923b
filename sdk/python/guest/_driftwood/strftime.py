"""`strftime` as glibc has it in the "C" locale. WASI's lacks many directives, and gives up on the whole format at one."""

import calendar
import re
import time
from collections.abc import Callable
from typing import NamedTuple

DAYS = ["Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"]
MONTHS = [
    "January", "February", "March", "April", "May", "June",
    "July", "August", "September", "October", "November", "December",
]  # fmt: skip

DIRECTIVE = re.compile(r"%([-_0^#]*)([0-9]*)([EO]?)([\x01-\x7f]?)")
# Each modifier changes nothing, but makes all other directives unknown.
TAKES = {"E": "%CPRTXYZcnprstuxyz", "O": "%BCGHIMPRSTUVWZbdeghjklmnprstuwyz"}
COMPOUNDS = {
    "c": "%a %b %e %H:%M:%S %Y",
    "D": "%m/%d/%y",
    "F": "%Y-%m-%d",
    "r": "%I:%M:%S %p",
    "R": "%H:%M",
    "T": "%H:%M:%S",
    "x": "%m/%d/%y",
    "X": "%H:%M:%S",
}


class Moment(NamedTuple):
    """The fields of `time.struct_time`, in range."""

    year: int
    month: int
    day: int
    hour: int
    minute: int
    second: int
    weekday: int
    day_of_year: int
    is_dst: int
    zone: str
    offset_s: int

    def iso_week(self) -> tuple[int, int]:
        """A week belongs to the year that has its Thursday."""
        year, thursday = self.year, self.day_of_year - 1 - self.weekday + 3
        if thursday < 0:
            year, thursday = year - 1, thursday + 365 + calendar.isleap(year - 1)
        elif thursday >= (days := 365 + calendar.isleap(year)):
            year, thursday = year + 1, thursday - days
        return year, thursday // 7 + 1


# The number, how many digits it has, and whether spaces make those up.
NUMBERS: dict[str, tuple[Callable[[Moment], int], int, bool]] = {
    "C": (lambda it: it.year // 100, 1, False),
    "d": (lambda it: it.day, 2, False),
    "e": (lambda it: it.day, 2, True),
    "G": (lambda it: it.iso_week()[0], 1, False),
    "g": (lambda it: it.iso_week()[0] % 100, 2, False),
    "H": (lambda it: it.hour, 2, False),
    "I": (lambda it: it.hour % 12 or 12, 2, False),
    "j": (lambda it: it.day_of_year, 3, False),
    "k": (lambda it: it.hour, 2, True),
    "l": (lambda it: it.hour % 12 or 12, 2, True),
    "M": (lambda it: it.minute, 2, False),
    "m": (lambda it: it.month, 2, False),
    "S": (lambda it: it.second, 2, False),
    "U": (lambda it: (it.day_of_year + 6 - (it.weekday + 1) % 7) // 7, 2, False),
    "u": (lambda it: it.weekday + 1, 1, False),
    "V": (lambda it: it.iso_week()[1], 2, False),
    "W": (lambda it: (it.day_of_year + 6 - it.weekday) // 7, 2, False),
    "w": (lambda it: (it.weekday + 1) % 7, 1, False),
    "Y": (lambda it: it.year, 1, False),
    "y": (lambda it: it.year % 100, 2, False),
}

# The text, and what the flag `#` does to it.
TEXTS: dict[str, tuple[Callable[[Moment], str], Callable[[str], str]]] = {
    "%": (lambda it: "%", str),
    "A": (lambda it: DAYS[it.weekday], str.upper),
    "a": (lambda it: DAYS[it.weekday][:3], str.upper),
    "B": (lambda it: MONTHS[it.month - 1], str.upper),
    "b": (lambda it: MONTHS[it.month - 1][:3], str.upper),
    "h": (lambda it: MONTHS[it.month - 1][:3], str.upper),
    "n": (lambda it: "\n", str),
    "P": (lambda it: "pm" if it.hour > 11 else "am", str),
    "p": (lambda it: "PM" if it.hour > 11 else "AM", str.lower),
    "s": (lambda it: str(int(time.mktime(it[:9]))), str),
    "t": (lambda it: "\t", str),
    "Z": (lambda it: it.zone, str.lower),
}


def expand(format: str, moment: Moment) -> str:
    return DIRECTIVE.sub(lambda directive: _expand_one(directive, moment), format)


def _expand_one(directive: re.Match[str], moment: Moment) -> str:
    flags, digits, modifier, letter = directive.groups()
    width, padding = int(digits or 0), flags.replace("^", "").replace("#", "")[-1:]
    filler = "0" if padding == "0" else " "
    if modifier and letter not in TAKES[modifier]:
        letter = ""
    if letter in NUMBERS:
        number, least_digits, is_spaced = NUMBERS[letter]
        return _number(number(moment), least_digits, width, padding or ("_" if is_spaced else "0"))
    if letter == "z":
        hours, minutes = divmod(abs(moment.offset_s) // 60, 60)
        sign = ("-" if moment.offset_s < 0 else "+").rjust(width, filler)
        return "" if moment.is_dst < 0 else sign + _number(100 * hours + minutes, 4, width, padding or "0")
    text, swap_case = TEXTS.get(letter, (lambda it: directive[0], str))
    written = expand(COMPOUNDS[letter], moment) if letter in COMPOUNDS else text(moment)
    if "^" in flags and letter != "P":
        written = written.upper()
    return (swap_case(written) if "#" in flags else written).rjust(width, filler)


def _number(value: int, least_digits: int, width: int, padding: str) -> str:
    if padding == "-":
        return str(value).rjust(width)
    width = max(width, least_digits)
    return str(value).zfill(width) if padding == "0" else str(value).rjust(width)
