"""The numbers that are multiples of a step, with any count of zeros at the end of their fractions."""

import functools
import json
import math
from collections.abc import Iterable
from decimal import Decimal
from fractions import Fraction

from llguidance import LLMatcher

from shoal.model.text.parsing.numbers import MAX_DIGITS, Bound, Range, signed
from shoal.model.text.parsing.rules import Rules, Unsupported

WHOLE_DIGITS = 20  # Beyond those of the bounds.
_MOST_REMAINDERS = 100  # Each costs a terminal for each place.
_LARGEST_DIVISOR = 10**8  # llguidance divides in 32 bits,
_EXACT_FLOATS = Decimal(10**15)  # and holds its bounds in floats.
_ZEROS = r"/(\.0+)?/"


def common_step(steps: Iterable[float]) -> Fraction:
    tops, bottoms = zip(*(Decimal(repr(step)).as_integer_ratio() for step in steps), strict=True)
    return Fraction(math.lcm(*tops), math.gcd(*bottoms))


def multiples(rules: Rules, step: Fraction, within: Range) -> str | None:
    low = within.low and _first(step, within.low)
    high = within.high and _first(step, within.high.mirrored()).mirrored()
    within = Range(low, high)
    if within.is_empty:
        return None
    for places in range(MAX_DIGITS, -MAX_DIGITS, -1):
        if (scaled := step / Fraction(10) ** places).denominator == 1:
            break
    else:
        raise Unsupported(f"a 'multipleOf' has more than {MAX_DIGITS} decimals")
    divisor = int(scaled)
    if (divisor if places >= 0 else step.numerator) > _MOST_REMAINDERS or divisor > _MOST_REMAINDERS**2:
        return _by_llguidance(rules, step, within, divisor * 10 ** max(places, 0))
    longest = WHOLE_DIGITS + max([0, *(bound.value.adjusted() for bound in within if bound)])
    form = _sizes(rules, divisor, places, longest)
    return signed(rules, within, lambda _: form)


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


def _by_llguidance(rules: Rules, step: Fraction, within: Range, divisor: int) -> str:
    """It allows a fraction only as many decimals as the step has."""
    low = max(within.low.value, -_EXACT_FLOATS) if within.low else -_EXACT_FLOATS
    high = min(within.high.value, _EXACT_FLOATS) if within.high else _EXACT_FLOATS
    is_whole = step.denominator == 1
    if divisor <= _LARGEST_DIVISOR and low <= high:
        schema = {"type": "integer" if is_whole else "number", "multipleOf": float(step)}
        body = f"%json {json.dumps(schema | {'minimum': float(low), 'maximum': float(high)})}"
        if not LLMatcher.validate_grammar(f"start: {body}"):
            return rules.rule(rules.rule(body) + r" /\.0+/?" * is_whole)
    raise Unsupported("a 'multipleOf' has too many digits")
