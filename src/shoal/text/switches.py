"""A request's values for the chat template. One that the template would pass over is refused."""

from shoal.text.body import Request
from shoal.text.dialect import FENCED, dialect_of
from shoal.text.fields import Json, RequestError
from shoal.text.markup import THINK
from shoal.text.template import variables_taken
from shoal.text.tokenizer import Text

_SWITCHES = ("enable_thinking", "thinking")  # Qwen's name and DeepSeek's. Either stands for both.
_EFFORTS = ("none", "minimal", "low", "medium", "high", "xhigh", "max")
_KWARGS = "chat_template_kwargs"


def template_variables(request: Request, text: Text) -> Json:
    """Of a request as it was sent."""
    given, taken = request.extras.variables or {}, variables_taken(text.chat_template)
    for name, value in given.items():
        if value is not None and name not in taken and name not in _SWITCHES:
            raise RequestError(f"this model's chat template has no '{name[:64]}'", _KWARGS)
    effort_param, preference = request.effort_param, request.extras.prefers_thinking
    if request.effort not in (None, *_EFFORTS):
        raise RequestError(f"'{effort_param}' must be one of {', '.join(_EFFORTS)}", effort_param)
    wishes = {name: given[name] for name in _SWITCHES if given.get(name) is not None}
    if request.effort and "reasoning_effort" in taken:
        given = {"reasoning_effort": request.effort} | given
    switches = [name for name in _SWITCHES if name in taken]
    if preference is not None:
        given = given | dict.fromkeys(switches, preference)
    elif request.effort and not wishes and (switches or not _is_left_to_template(request.effort, text)):
        wishes = {effort_param: request.effort != "none"}
    for name, wanted in wishes.items():
        param = name if name == effort_param else _KWARGS
        if not isinstance(wanted, bool):
            raise RequestError(f"'{name}' must be true or false", param)
        if (not wanted) in wishes.values():
            raise RequestError("'enable_thinking' and 'thinking' differ: give only one", param)
        if not switches and wanted != text.can_think and (wanted or not _may_never_think(text)):
            raise RequestError(
                f"'{name}' can't turn this model's thinking {'on' if wanted else 'off'}", param
            )
        given = given | dict.fromkeys(switches, wanted)
    return given


def knows_effort(effort: str, text: Text) -> bool:
    """A template takes a word that it does not know for its default, which may be its greatest effort."""
    if "reasoning_effort" not in variables_taken(text.chat_template):
        return False
    return _prompt(text, effort) != _prompt(text, "probe_effort")


def must_not_think(request: Request, text: Text) -> bool:
    """Whether its thinking is off, though the model could think, and its template has no switch."""
    if not text.can_think or not variables_taken(text.chat_template).isdisjoint(_SWITCHES):
        return False
    wishes = [value for name, value in (request.extras.variables or {}).items() if name in _SWITCHES]
    return False in wishes or (request.effort == "none" and not _is_left_to_template("none", text))


def _is_left_to_template(effort: str, text: Text) -> bool:
    if effort == "none" and text.can_think:
        return knows_effort(effort, text) and not _opens_thought(_prompt(text, effort))
    return "reasoning_effort" in variables_taken(text.chat_template)


def _may_never_think(text: Text) -> bool:
    """Some templates name the marks only to tidy earlier replies. So do some of R1's, which thinks."""
    return dialect_of(text.chat_template) is not FENCED and not _opens_thought(_prompt(text, "none"))


def _opens_thought(prompt: str) -> bool:
    return prompt.rstrip().endswith(THINK)


def _prompt(text: Text, effort: str) -> str:
    """Empty if the template refuses that effort."""
    variables = dict.fromkeys(_SWITCHES, True) | {"reasoning_effort": effort}
    try:
        return text.render([{"role": "user", "content": "?"}], variables)
    except RequestError:
        return ""


def is_passed_as_sent(request: Request, text: Text) -> bool:
    try:
        return template_variables(request, text) == (request.extras.variables or {})
    except RequestError:
        return False
