"""The numbers that are multiples of a step, with any count of zeros at the end of their fractions."""

import functools
import math
from collections.abc import Iterable
from decimal import Decimal
from fractions import Fraction

from shoal.text.schema.numbers import MAX_DIGITS, signed
from shoal.text.schema.ranges import Bound, Range
from shoal.text.schema.rules import Rules, Unsupported

WHOLE_DIGITS = 20  # Beyond those of the bounds.
_MOST_REMAINDERS = 100  # Each costs a terminal for each place.
_LARGEST_DENOMINATOR = 2048  # It bounds the remainders at each decimal that lead to a multiple.
_MOST_DIGITS = 8  # A step with more is likelier a rounded fraction, such as a third, than meant as written.
_ZEROS = r"/(\.0+)?/"


def common_step(steps: Iterable[float]) -> Fraction:
    tops, bottoms = zip(*(Decimal(repr(step)).as_integer_ratio() for step in steps), strict=True)
    return Fraction(math.lcm(*tops), math.gcd(*bottoms))


def is_long(written: float) -> bool:
    """Whether a grammar leaves this step to `validity`, which divides once the value is whole."""
    step = common_step([written])
    if 10**MAX_DIGITS % step.denominator:
        return False
    return _digits_and_places(step)[0] < 10**_MOST_DIGITS and not _has_few_remainders(step)


def is_enforced(written: float) -> bool:
    step = common_step([written])
    return not 10**MAX_DIGITS % step.denominator and (is_long(written) or _has_few_remainders(step))


def step_in_grammar(written: float) -> float:
    """Of a long step, it is the worth of its last digit."""
    return float(f"1e{_digits_and_places(common_step([written]))[1]}") if is_long(written) else written


def multiples(rules: Rules, step: Fraction, within: Range) -> str | None:
    low = within.low and _first(step, within.low)
    high = within.high and _first(step, within.high.mirrored()).mirrored()
    within = Range(low, high)
    if within.is_empty:
        return None
    if 10**MAX_DIGITS % step.denominator:
        raise Unsupported(f"a 'multipleOf' has more than {MAX_DIGITS} decimals")
    if not _has_few_remainders(step):
        raise Unsupported("a 'multipleOf' has too many digits")
    longest = WHOLE_DIGITS + max([0, *(bound.value.adjusted() for bound in within if bound)])
    form = _sizes(rules, *_digits_and_places(step), longest)
    return signed(rules, within, lambda _: form)


def _digits_and_places(step: Fraction) -> tuple[int, int]:
    divisor, places = int(step * 10**MAX_DIGITS), -MAX_DIGITS
    while not divisor % 10:
        divisor, places = divisor // 10, places + 1
    return divisor, places


def _has_few_remainders(step: Fraction) -> bool:
    divisor, places = _digits_and_places(step)
    has_few_fractions = divisor <= _MOST_REMAINDERS**2 or step.denominator <= _LARGEST_DENOMINATOR
    return (divisor if places >= 0 else step.numerator) <= _MOST_REMAINDERS and has_few_fractions


def _first(step: Fraction, low: Bound) -> Bound:
    steps = Fraction(low.value) / step
    value = step * (math.ceil(steps) if low.is_included else math.floor(steps) + 1)
    return Bound(Decimal(f"{int(value * 10**MAX_DIGITS)}e-{MAX_DIGITS}" if value else 0), True)


def _sizes(rules: Rules, divisor: int, places: int, longest: int) -> str:
    """The multiples of `divisor` times ten to the power of `places`, by long division."""
    decimals = max(-places, 0)
    of_whole = divisor // math.gcd(divisor, 10**decimals)

    def digits(rests: Iterable[str | None], first: int = 0) -> list[str]:
        """From what may follow each digit."""
        return [f'"{digit}" {rest}' for digit, rest in enumerate(rests) if rest and digit >= first]

    def lacking(remainder: int, left: int) -> int:
        return int(-remainder * 10**left % divisor)

    @functools.cache
    def fraction(remainder: int, left: int) -> str | None:
        if lacking(remainder, left) >= 10**left:
            return None
        if not left:
            return "/0*/"
        ways = digits(fraction((10 * remainder + digit) % divisor, left - 1) for digit in range(10))
        return rules.either(ways + ['""'] * (not lacking(remainder, left)))

    def ending(remainder: int) -> list[str]:
        if not decimals:
            return [] if remainder else [f'"{"0" * places}" {_ZEROS}']
        ways = digits(fraction((10 * remainder + digit) % divisor, decimals - 1) for digit in range(10))
        return [f'"." {way}' for way in ways] + ['""'] * (not remainder)

    @functools.cache
    def whole(remainder: int, left: int) -> str | None:
        if of_whole == 1:
            return f"/[0-9]*/ {rules.either(ending(0))}"
        ways = digits(whole((10 * remainder + digit) % of_whole, left - 1) for digit in range(10) if left)
        ways += ending(remainder)
        return rules.either(ways) if ways else None

    below_one = f'"0" {rules.either(ending(0)) if decimals else _ZEROS}'
    return rules.either([below_one, *digits((whole(d % of_whole, longest - 1) for d in range(10)), first=1)])
