"""JSON's numbers between bounds, as terminals. Bounds are compared digit by digit, so none is too large."""

from collections.abc import Callable
from decimal import Decimal

from shoal.text.schema.ranges import Bound, Range
from shoal.text.schema.rules import Rules, Unsupported

MAX_DIGITS = 40
MAX_RUN = 30  # Of zeros in a fraction under bounds, and of decimals before an exponent that has to come.

_WHOLE = "(0|[1-9][0-9]*)"
_EXPONENT = "[eE][+-]?[0-9]{1,3}"
_INTEGER = rf"{_WHOLE}(\.0{{1,8}})?"
_POWER = r"[1-9][eE]\+?[0-9]{1,2}"
_NUMBER = rf"{_WHOLE}(\.[0-9]+)?({_EXPONENT})?"
_PLAIN = rf"{_WHOLE}(\.[0-9]+)?"
# Whatever the bounds, these pass the grammar. `validity` judges their size.
UNSIZED = rf"/-?{_PLAIN}{_EXPONENT}|-0(\.0+)?/"
_MOST_WHOLE_DIGITS = 3  # Before an exponent, as in 532e-9, under a bound below 10.


_ZERO = Bound(Decimal(0), True)


def number(rules: Rules, within: Range, is_integer: bool) -> str:
    low, high = within
    if low is None and high is None and not is_integer:
        return rules.terminal(f"/-?{_NUMBER}/")
    if not is_integer:
        return _with_signs(rules, within, lambda sizes: _decimals(rules, sizes))
    # Clients read 5e1 as a float. So a model that wanted 5, and may not end there, is not offered it.
    has_powers = (low is None or low.value <= 1) and (high is None or high.value >= 9)
    return signed(rules, within, lambda _: f"/{_INTEGER + f'|{_POWER}' * has_powers}/")


def signed(rules: Rules, within: Range, form: Callable[[Range], str]) -> str:
    """`form` says how a number is written, after any sign, if its size is in that range."""
    return _with_signs(rules, within, lambda sizes: _sizes(rules, form(sizes), sizes))


def _with_signs(rules: Rules, within: Range, sized: Callable[[Range], str]) -> str:
    (low, high), sides = within, []
    positive = Range.within([_ZERO, low or _ZERO], [high] if high else [])
    if not positive.is_empty:
        sides.append(sized(positive))
    if low is None or low.value < 0:
        negative = Range.within([_ZERO, (high or _ZERO).mirrored()], [low.mirrored()] if low else [])
        sides.append(f'"-" {sized(negative)}')
    return rules.either(sides)


def _decimals(rules: Rules, within: Range) -> str:
    """For each count of digits before the point, the exponent alone gives a number's size."""
    fraction = rf"(\.[0-9]{{1,{MAX_RUN}}})?"
    mantissa = rules.either([_sizes(rules, r"/[1-9](\.[0-9]+)?/", within), f"/[1-9]{fraction}/"])
    forms = [_sizes(rules, rules.either([f"/{_PLAIN}/", f"{mantissa} /{_EXPONENT}/"]), within)]
    for more in range(1, _MOST_WHOLE_DIGITS) if within.high and 0 < within.high.value < 10 else ():
        shifted = Range(*(bound and bound.shifted(-more) for bound in within))
        forms.append(_sizes(rules, f"/[1-9][0-9]{{{more}}}{fraction}{_EXPONENT}/", shifted))
    return rules.both([rules.either(forms), rf"~/[0-9]+\.[0-9]*0{{{MAX_RUN}}}.*/"])


def _sizes(rules: Rules, form: str, within: Range) -> str:
    low, high = within
    demands = [form]
    if low and low != _ZERO:
        demands.append(_from(rules, low))
    if high:
        demands.append(f"~{_from(rules, Bound(high.value, not high.is_included))}")
    return rules.both(demands)


def _from(rules: Rules, low: Bound) -> str:
    """Of well-formed sizes, it matches those from the bound on. Other text may match too."""
    if not low.value:
        return rules.terminal("/[0.]*[1-9].*/")
    exponent = low.value.adjusted()
    if exponent >= 0:
        same = rf"/\+?0*{exponent}/" if exponent else "/[+-]?0+/"
        larger = rf"/\+?0*/ {_plainly_from(rules, Bound(Decimal(exponent + 1), True))}"
    else:
        same = f"/-0*{-exponent}/"
        larger = (
            rf'/\+?[0-9]+/ | "-" (/[0-9]+/ & ~(/0*/ {_plainly_from(rules, Bound(Decimal(-exponent), True))}))'
        )
    scientific = [f"/[0-9.]+[eE]/ ({larger})", f"/{_digits_from(low)}[eE]/ {same}"]
    return rules.either([_plainly_from(rules, low), *scientific])


def _plainly_from(rules: Rules, low: Bound) -> str:
    whole_digits, digits = low.value.adjusted() + 1, _digits_from(low)
    if whole_digits > 0:
        same_length = rf"/[1-9][0-9]{{{whole_digits - 1}}}(\.[0-9]+)?/ & /{digits}/"
        return rules.terminal(f"/[1-9][0-9]{{{whole_digits}}}[0-9.]*/ | ({same_length})")
    zeros = -whole_digits
    fewer_zeros = rf"|0\.0{{0,{zeros - 1}}}[1-9][0-9]*" if zeros else ""
    return rules.terminal(rf"/[1-9][0-9.]*{fewer_zeros}|0\.0{{{zeros}}}{digits}/")


def _digits_from(low: Bound) -> str:
    """Digits that sort from the bound's on, wherever the point stands."""
    digits = "".join(map(str, low.value.as_tuple().digits)).rstrip("0")
    if len(digits) > MAX_DIGITS:
        raise Unsupported(f"a bound has more than {MAX_DIGITS} digits")
    rest = "[0-9.]*" if low.is_included else "[0.]*[1-9][0-9.]*"
    for digit in map(int, reversed(digits)):
        higher = f"|[{digit + 1}-9][0-9.]*" if digit < 9 else ""
        rest = rf"\.?({digit}{rest}{higher})"
    return rest
