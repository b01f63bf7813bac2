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
_LARGEST_DENOMINATOR = 2048  # It bounds the remainders at each decimal that lead to a multiple.
_LARGEST_DIVISOR = 10**5  # llguidance searches through the remainders,
_LARGEST_SCALE = 10**8  # adds decimals up in 32 bits,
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
    if 10**MAX_DIGITS % step.denominator:
        raise Unsupported(f"a 'multipleOf' has more than {MAX_DIGITS} decimals")
    divisor, places = int(step * 10**MAX_DIGITS), -MAX_DIGITS
    while not divisor % 10:
        divisor, places = divisor // 10, places + 1
    has_few_fractions = divisor <= _MOST_REMAINDERS**2 or step.denominator <= _LARGEST_DENOMINATOR
    if (divisor if places >= 0 else step.numerator) > _MOST_REMAINDERS or not has_few_fractions:
        return _by_llguidance(rules, step, within, divisor, places)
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


def _by_llguidance(rules: Rules, step: Fraction, within: Range, divisor: int, places: int) -> str:
    """It allows a fraction only as many decimals as the step has."""
    low = within.low.value if within.low else -_EXACT_FLOATS
    high = within.high.value if within.high else _EXACT_FLOATS
    is_whole = step.denominator == 1
    if not is_whole:  # It allows no zero after a bound's last decimal. No multiple lies so near.
        margin = Decimal(10) ** places
        low, high = low - margin if low < 0 else low, high + margin if high > 0 else high
    low, high = max(low, -_EXACT_FLOATS), min(high, _EXACT_FLOATS)
    fits = divisor * 10 ** max(places, 0) <= _LARGEST_DIVISOR and not _LARGEST_SCALE % step.denominator
    if fits and low <= high and all(Decimal(repr(float(bound))) == bound for bound in (low, high)):
        schema = {"type": "integer" if is_whole else "number", "multipleOf": float(step)}
        body = f"%json {json.dumps(schema | {'minimum': float(low), 'maximum': float(high)})}"
        if not LLMatcher.validate_grammar(f"start: {body}"):
            return rules.rule(rules.rule(body) + r" /\.0+/?" * is_whole)
    raise Unsupported("a 'multipleOf' has too many digits")
