"""What users saw, summed up over a stretch of time."""

import collections
import math
import re
from dataclasses import dataclass

GOOD_LATENESS_S = 2
BUCKETS_PER_DECADE = 50

# For each second, how many values fell in each bucket.
Histograms = dict[str, dict[str, int]]


@dataclass
class Try:
    """As in users/record.go."""

    group: str
    attempt: int
    asked: float
    start: float
    end: float
    outcome: str
    tokens: int
    late: float
    silence: float
    calls: int

    @property
    def is_good(self) -> bool:
        return self.outcome == "done" and self.late <= GOOD_LATENESS_S

    @property
    def is_good_since_asked(self) -> bool:
        return self.is_good and self.late + self.start - self.asked <= GOOD_LATENESS_S


@dataclass
class Figures:
    """Of the tries that began in the stretch, and the tokens that arrived in it."""

    # These are counts for each second. Retries are not part of what is offered.
    offered: float
    good: float
    good_since_asked: float
    refused: float
    hung_up: float
    unsent: float
    tokens: float

    p50_ms: float
    p99_ms: float
    slowest_refusal_s: float
    longest_silence_s: float
    generator_lag_ms: float


@dataclass
class Record:
    tries: list[Try]
    delays: dict[str, Histograms]
    lag: Histograms

    def figures(self, group: str, since: float, until: float) -> Figures:
        tries = [it for it in self.tries if it.group == group and since <= it.start < until]
        outcomes, seconds = collections.Counter(it.outcome for it in tries), until - since
        whole_seconds = range(math.ceil(since), math.ceil(until))
        delays = _sum(self.delays[group], whole_seconds)
        refusals = [it.end - it.start for it in tries if it.outcome == "refused"]
        return Figures(
            offered=sum(it.attempt == 1 for it in tries) / seconds,
            good=sum(it.is_good for it in tries) / seconds,
            good_since_asked=sum(it.is_good_since_asked for it in tries) / seconds,
            refused=outcomes["refused"] / seconds,
            hung_up=outcomes["hung up"] / seconds,
            unsent=outcomes["no idle user"] / seconds,
            tokens=delays.total() / max(1, len(whole_seconds)),
            p50_ms=_quantile_ms(delays, 0.5),
            p99_ms=_quantile_ms(delays, 0.99),
            slowest_refusal_s=max(refusals, default=0),
            longest_silence_s=max((it.silence for it in tries), default=0),
            generator_lag_ms=_quantile_ms(_sum(self.lag, whole_seconds), 0.99),
        )

    def broken_promises(self) -> dict[str, int]:
        """How often each happened. Call it once the users have had time to finish."""
        return dict(collections.Counter(filter(None, map(_broken_promise, self.tries))))


def _broken_promise(it: Try) -> str | None:
    if it.outcome.startswith(("wrong", "broken")):
        return re.sub(r"\S*\d\S*", "…", it.outcome)[:160]
    if it.outcome == "refused" and it.calls:
        return "a refused request reached its program"
    if it.calls > 1:
        return "a question reached the model twice"
    return None if it.end else "a user who went on waiting had no whole answer by the end"


def _sum(histograms: Histograms, seconds: range) -> collections.Counter[int]:
    total: collections.Counter[int] = collections.Counter()
    for second in seconds:
        total.update({int(it): count for it, count in histograms.get(str(second), {}).items()})
    return total


def _quantile_ms(histogram: collections.Counter[int], part: float) -> float:
    left = part * histogram.total()
    for bucket in sorted(histogram):
        left -= histogram[bucket]
        if left <= 0:
            return 10 ** (bucket / BUCKETS_PER_DECADE) / 1000
    return math.nan
