"""What a request comes to for one model version: tokens, and all that steers its reply."""

from typing import Literal, NamedTuple

from msgspec.structs import replace

from shoal.errors import BadInput
from shoal.model.format import Model
from shoal.text import steps
from shoal.text.body import REPLY_REVISION, Defaults, Extras, Request
from shoal.text.constraints import Constraint
from shoal.text.continuing import thought_of
from shoal.text.conversation import encode_conversation, last_formless_reply
from shoal.text.dialect import NUMBERED, dialect_of
from shoal.text.earlier_calls import has_odd_arguments
from shoal.text.fields import MAX_BODY_BYTES, RequestError, TooLong
from shoal.text.grammar import Vocabulary
from shoal.text.limits import Fields
from shoal.text.markup import END_THINK, NO_MARKUP, THINK, Markup
from shoal.text.options import PLAIN, Options
from shoal.text.parameters import OTHER_KEYS, Tags
from shoal.text.parsing.kinds import ANY, Types, parameter_types
from shoal.text.probes import refusal_by_template
from shoal.text.schema.rules import Rules, TooIntricate
from shoal.text.shapes import Shape, key_order
from shoal.text.stops import check_stops, is_plain_text, stop_tokens
from shoal.text.switches import is_passed_as_sent, knows_effort, must_not_think, template_variables
from shoal.text.template import variables_taken
from shoal.text.thinking import EFFORT_BUDGETS, ThinkingBudget
from shoal.text.tokenizer import Text
from shoal.text.turns import has_plain_order, messages_to_show, refusal_of_ending

__all__ = ["MAX_BODY_BYTES", "Request", "RequestError", "Resolved", "resolve"]

THINKING_TOKENS = (
    32_768  # The least default length of a reply that may think. DeepSeek-R1 is measured with it.
)
_REVISION_OF_GRAMMARS = 8  # The last that changed how all schemas and tools are shown or enforced.
REVISION_OF_SHIELD = 6  # Before it, a template could turn escaped text into a special token.
_TAIL_TOKENS = 16  # Enough to hold a mark, spelled byte by byte, and the white space after it.


class Resolved(NamedTuple):
    """With the version and a seed, all that one choice depends on."""

    prompt: list[int]
    temperature: float
    top_p: float
    max_tokens: int
    stop: list[str]
    seed: int | None
    options: Options = PLAIN
    markup: Markup = NO_MARKUP
    echo: str | None = None  # The prompt's text, if the reply begins with it.
    prompt_characters: int = 0  # Of a plain prompt whose reply is scored.

    @property
    def prompt_tokens(self) -> int:
        return len(self.prompt) + len(self.options.dictated)


def resolve(
    request: Request, text: Text, model: Model, index: int = 0, fitting: int | None = None, grammar: str = ""
) -> Resolved:
    """For the prompt with this index in its batch. `fitting` is a context shorter than the model's.

    The prompts of a batch are plain, so the later ones share the first one's `grammar`.
    """
    request = replace(request, messages=messages_to_show(request, text))
    if refusal := refusal_by_template(request, text) or refusal_of_ending(request, text):
        raise refusal
    variables, budget = template_variables(request, text), _thinking_tokens(request, text)
    request = request.with_defaults(Defaults.of(model.manifest, max_tokens=request.default_max_tokens))
    request = replace(request, extras=replace(request.extras, variables=variables))
    shape, extras, given = model.manifest.architecture, request.extras, request.prompts[index]
    content, tools = _shapes(extras)
    order = [] if grammar else key_order([*filter(None, [content]), *tools.values()])
    with steps.budget(not request.is_of_earlier_release):  # That release has rendered it, with none.
        prompt = _prompt_tokens(request, given, text, order)
    if min(prompt) < 0 or max(prompt) >= shape.vocab:
        raise RequestError(f"token ids must be from 0 to {shape.vocab - 1}", request.prompt_param)
    if any(token >= shape.vocab for token, _ in extras.options.logit_bias):
        raise RequestError(f"token ids must be from 0 to {shape.vocab - 1}", "logit_bias")
    _check_fit(request, len(prompt), fitting or shape.context)
    markup, max_tokens = _markup(request, prompt, text), request.max_tokens
    if tools and not markup.calls_anywhere and model.manifest.stop_tokens:
        markup = with_preface(markup, content)
    check_stops(request.stop, text, markup, [] if extras.options.ignore_eos else text.stop_tokens)
    if max_tokens is None:
        default = max(model.manifest.default_max_tokens, 0 if markup.thinking == "no" else THINKING_TOKENS)
        max_tokens = min(request.default_max_tokens or default, shape.context - len(prompt))
    options, echo = extras.options, None
    if markup.thinking != "no" and budget is not None:
        closing = tuple(
            token for token in text.encode_rendered(f"\n{END_THINK}") if text.spell(token) != b" "
        )
        options = replace(
            options, thinking_budget=ThinkingBudget(budget, markup.thinking == "begun", closing)
        )
    if content or _watches_calls(request):
        is_parallel, dialect = bool(extras.tools and extras.tools.is_parallel), dialect_of(text.chat_template)
        # A plain prompt is a document, which goes on after its answer.
        blank_stops = [stop for stop in request.stop if "`" in stop] + ([] if request.messages else ["\n\n"])
        constraint = Constraint(
            *(content, tools, is_parallel, order, dialect, markup),
            stops=[stop for stop in request.stop if content and stop not in blank_stops],
            blank_stops=blank_stops if content else [],
            may_add_words=extras.schema is None,
            is_loose=bool(model.manifest.stop_tokens),
        )
        ends = tuple(stop_tokens(request.stop, text))
        options = replace(
            options, grammar=grammar or constraint.pack(), uncalled=_uncalled(request), stop_tokens=ends
        )
    characters = 0
    if not request.messages and (extras.echo or options.logprobs is not None):
        shown = given if isinstance(given, str) else text.show(prompt)
        echo, characters = shown if extras.echo else None, len(shown)
    if extras.echo and options.logprobs is not None:
        prompt, options = prompt[:1], replace(options, dictated=tuple(prompt[1:]))
    sampling = request.temperature, request.top_p
    return Resolved(
        prompt, *sampling, max_tokens, request.stop, request.seed, options, markup, echo, characters
    )


def resolve_batch(request: Request, vocabulary: Vocabulary, fitting: int | None = None) -> list[Resolved]:
    text, model = vocabulary.text, vocabulary.model
    try:
        first, later = resolve(request, text, model, 0, fitting), range(1, len(request.prompts))
        return [first, *(resolve(request, text, model, at, fitting, first.options.grammar) for at in later)]
    except RecursionError:
        raise RequestError("the body is nested too deeply") from None


def check_grammar(request: Request, resolved: Resolved, vocabulary: Vocabulary) -> None:
    """May take seconds."""
    try:
        if resolved.options.grammar:
            vocabulary.check(resolved.options.grammar)
    except BadInput as error:
        raise RequestError(str(error), "tools" if request.extras.tools else "response_format") from None


def choices(batch: list[Resolved], n: int, seed: int) -> list[Resolved]:
    """Each is what its prompt would get alone, with the seed plus its number among that prompt's choices."""
    seeds = [(seed + number + 2**63) % 2**64 - 2**63 for number in range(n)]
    return [resolved._replace(seed=each) for resolved in batch for each in seeds]


def revision_of_tools(request: Request) -> int:
    """The last that changed what its tools or its schema come to, with any model. 0 if it has neither."""
    extras = request.extras
    if extras.may_call or last_formless_reply(request.messages, extras) is not None:
        return 9
    has_tools = request.offers_tools or request.has_used_tools or "tool_choice" in request.given
    return _REVISION_OF_GRAMMARS if has_tools or extras.schema is not None else 0


def lowest_revision(request: Request, text: Text) -> int:
    """The first that gives this request the answer that it gets now. Its id is bound under that one.

    `front.jobs.unfinishable` must foresee every rule of a later revision than 5, without the model.
    """
    extras = request.extras
    if _is_changed_by_10(request, text):
        return 10
    if extras.prefers_thinking is not None:
        return 9
    if revision := revision_of_tools(request):
        return revision
    if text.may_escape_shield(request.messages, extras.variables or {}):
        return REVISION_OF_SHIELD
    if request.has_clusters_length or extras.verbosity or _thinking_tokens(request, text) is not None:
        return 5
    if extras.continues and dialect_of(text.chat_template) is NUMBERED:
        return 5
    is_heeded_as_before = is_plain_text(request.stop, text) and is_passed_as_sent(request, text)
    if request.has_messages_read_anew or refusal_by_template(request, text) or not is_heeded_as_before:
        return 4
    if extras.options.logprobs is not None and extras.echo:
        return 3
    if extras.options.logprobs is not None or extras.continues or request.has_chat_names:
        return 2
    may_switch = (request.effort is not None or extras.variables) and "thinking" in text.chat_template
    return 1 if text.unflagged or (request.messages and (text.can_think or may_switch)) else 0


def is_as_before(request: Request, text: Text, revision: int) -> bool:
    """Whether a request that was accepted under this revision is sure to get the same answer now."""
    return lowest_revision(request, text) <= revision <= REPLY_REVISION


def may_be_changed_by_10(request: Request) -> bool:
    """With any model whose stop tokens were imported rightly."""
    has_calls = request.extras.may_call or has_odd_arguments(request.messages)
    return has_calls or request.effort in ("none", *EFFORT_BUDGETS) or not has_plain_order(request)


def _is_changed_by_10(request: Request, text: Text) -> bool:
    """An earlier id keeps the edges that its reply's text had, so those change nothing."""
    if request.extras.may_call and text.stop_tokens:  # A toy's calls are not judged.
        return True
    if text.has_leftover_stops and not request.extras.options.ignore_eos:
        return True
    if dialect_of(text.chat_template).tags and (
        request.extras.may_call or has_odd_arguments(request.messages)
    ):
        return True
    if messages_to_show(request, text) != request.messages or refusal_of_ending(request, text):
        return True
    is_budgeted = request.extras.thinking_tokens is None and _thinking_tokens(request, text) is not None
    return must_not_think(request, text) or (
        is_budgeted and "reasoning_effort" in variables_taken(text.chat_template)
    )


def _thinking_tokens(request: Request, text: Text) -> int | None:
    """Of a request as it was sent."""
    if must_not_think(request, text):
        return 0
    if request.extras.thinking_tokens is not None:
        return request.extras.thinking_tokens
    if text.can_think and request.effort in EFFORT_BUDGETS and not knows_effort(request.effort, text):
        return EFFORT_BUDGETS[request.effort]
    return None


def _shapes(extras: Extras) -> tuple[Shape | None, dict[str, Shape]]:
    """Of the content, and of each tool that may be called."""
    tools = extras.tools
    content = None if extras.schema is None or (tools and tools.is_required) else Shape(extras.schema, True)
    functions = [function for function in tools.functions if function.name in tools.callable] if tools else []
    return content, {function.name: Shape.of(function) for function in functions}


def _watches_calls(request: Request) -> bool:
    """A model that has seen tools or calls writes one even if it may not, and that would come as content."""
    has_seen_calls = request.extras.tools or any("tool_calls" in message for message in request.messages)
    return bool(has_seen_calls) and not request.extras.options.ignore_eos


def _uncalled(request: Request) -> tuple[str, ...]:
    """All the tools that the model has seen, if its reply is free text."""
    extras = request.extras
    if any(_shapes(extras)) or not _watches_calls(request):
        return ()
    functions = extras.tools.functions if extras.tools else []
    calls = [call for message in request.messages for call in message.get("tool_calls", [])]
    return tuple(sorted({each.name for each in functions} | {call["function"]["name"] for call in calls}))


def _check_fit(request: Request, prompt_tokens: int, context: int) -> None:
    room, cause = context - prompt_tokens, f"the prompt has {prompt_tokens}"
    if room < (request.max_tokens != 0):
        raise TooLong(context, cause, request.prompt_param)
    if (request.max_tokens or 0) > room:
        raise TooLong(
            context, f"{cause}, so max_tokens can be at most {room}, not {request.max_tokens}", "max_tokens"
        )


def _prompt_tokens(request: Request, given: str | list[int], text: Text, order: list[str]) -> list[int]:
    extras = request.extras
    try:
        if request.has_prefix:
            raise RequestError("'prefix' in a message is not supported: use 'continue_final_message'")
        if request.messages:
            tokens = encode_conversation(text, request.messages, extras, order)
        else:
            tokens = text.encode(given) if isinstance(given, str) else given
    except RequestError as error:
        error.param = request.prompt_param
        raise
    if not tokens:
        raise RequestError("the prompt is empty", request.prompt_param)
    return tokens


def _markup(request: Request, prompt: list[int], text: Text) -> Markup:
    if not request.messages:
        return NO_MARKUP
    tools, dialect = request.extras.tools if request.extras.may_call else None, dialect_of(text.chat_template)
    thought = thought_of(request.messages[-1], text) if request.extras.continues else None
    typed = _types(_shapes(request.extras)[1], dialect.tags, text) if tools and dialect.tags else {}
    thinking = _thinking(request, prompt, text)
    has_edges = request.extras.schema is None and (tools is not None or thinking != "no")
    return Markup(
        parameters={name: each.kinds for name, each in typed.items()},
        choices={name: each.choices for name, each in typed.items() if each.choices},
        schemas={name: each.schema for name, each in typed.items() if each.schema},
        keeps_edges=has_edges and not request.is_of_earlier_release,
        may_draft_calls=tools is not None and text.can_think,
        drops_cut_mark=text.can_think,
        is_mid_thought=bool(thought and thought.answer is None and thought.text.strip()),
        thinking=thinking,
        openers=dialect.openers if tools else (),
        style=dialect.style if tools else NO_MARKUP.style,
        calls_anywhere=tools is not None and not tools.is_required and request.extras.schema is None,
    )


def _types(tools: dict[str, Shape], tags: Tags, text: Text) -> dict[str, Types]:
    shared, found = Rules(), {}
    may_wait = bool(text.stop_tokens) and not tags.is_typed  # Only a grammar leads a toy to a valid value.
    for name, shape in tools.items():
        try:
            found[name] = parameter_types(shape.schema, shared, shape.is_strict, may_wait)
        except TooIntricate:
            if not tags.is_typed:
                message = (
                    f"the parameters of '{name}' are too intricate to give this model's values their types"
                )
                raise RequestError(message, "tools") from None
            found[name] = Types({OTHER_KEYS: ANY}, [])
    return found


def with_preface(markup: Markup, content: Shape | None) -> Markup:
    """Words can't be told from an answer that may be a bare string or number."""
    kinds = Fields(content.schema).kinds() if content else set()
    if not kinds <= {"object", "array"}:
        return markup
    return replace(markup, has_preface=True, brackets="{" * ("object" in kinds) + "[" * ("array" in kinds))


def _thinking(request: Request, prompt: list[int], text: Text) -> Literal["no", "may", "begun"]:
    if not text.can_think:
        return "no"
    if request.extras.continues:
        if thought := thought_of(request.messages[-1], text):
            return "begun" if thought.answer is None else "no"
        if request.messages[-1]["content"].strip():
            return "no"
    ending = text.show(prompt[-_TAIL_TOKENS:]).rstrip()
    if ending.endswith(THINK):
        return "begun"
    return "no" if ending.endswith(END_THINK) else "may"
