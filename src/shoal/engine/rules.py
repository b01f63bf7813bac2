"""All of an engine's tuning. Seconds here are a reader's or a processor's; the fleet supplies the others."""

from dataclasses import dataclass


@dataclass(frozen=True, kw_only=True)
class Rules:
    # A step.
    pass_tokens: int = 32
    prompt_budget_s: float = 0.01  # Of one batch of prompts.
    inline_replies_s: float = 0.005  # A batch that is quicker than this is not worth a thread's hand-off.
    inline_prompts_s: float = 0.0005  # Less, since replies wait for what runs on the event loop.

    # Replies start their tokens in company if the trunk takes this share of the devices' time for a row,
    company_trunk_share: float = 1 / 30
    company_busy: float = 0.1  # and they take this share of the engine's time.
    company_strides: float = 0.15  # The longest wait for it.
    most_unchecked_tokens: int = 64

    # The door.
    short_prompt_tokens: int = 512  # New ones. Such a prompt passes those that are longer.
    long_share: float = 0.25  # Of the work on prompts, what short ones can never take from long ones.
    promised_tokens: int = 1024  # How much of a reply's memory is set aside at a time.
    longest_wait_s: float = 600.0
    most_idle_gaps: float = 4.0  # A gap longer than this many of an idle fleet's is wrecked,
    readable_gap_s: float = 0.5  # unless it is still easy to read along with.
    hiccup_gaps: float = 8.0  # For so many wrecked gaps, new chats wait for room and are not refused.
    always_room_for: int = 8

    # The window.
    usual_share: float = 0.4  # Of the fleet's capacity, what prompts may take at once.
    first_share: float = 0.0125  # Beside replies, until they have borne more.
    most_share: float = 1.2  # Dispatchers may misjudge that capacity.
    most_slowdown: float = 1.25  # Of replies. Beyond it, the share shrinks,
    most_backlog_units: float = 15.0  # and it does while more than this waits at any layer.
    lasting_slowdown: float = 1.6
    lasting_s: float = 60.0
    least_of_replies: float = 0.5  # Prompts may always take so many tokens for each of a reply,
    least_short_passes: int = 2  # and have so many passes of short ones in flight, and one of a long one.
    window_units: float = 5.0  # A prompt's time in flight: so many units at every layer,
    check_units: float = 10.0  # and so many more for its last check.
    calm_slowdown: float = 1.08
    calm_memory_s: float = 5.0  # Of what replies take without prompts.

    # Waiting for others.
    unheard_s: float = 2.0  # A front that only stalled is soon back, so its chats outlast its link.
    place_kept_s: float = 10.0  # At the door, for a retry.
    notice_period_s: float = 2.0
    idle_kept_s: float = 3600.0

    # Releasing tokens.
    paced: bool = True
    longest_first_delay_s: float = (
        1.0  # From its sampling, whatever the fleet did lately. Twice it for later ones.
    )
    checked_quantile: float = 0.995
    first_checked_quantile: float = 0.98
    buffer_deviations: float = 5.0
    stretch_deviations: float = 0.5  # How much longer than the mean a gap is while the buffer fills.
    stretch_gain: float = 0.4
    most_stretch: float = 1.4
    first_burst_strides: float = 1.5
    burst_strides: float = 2.0  # More of both where drafts bring tokens in bursts.
    burst_stretch: float = 0.25
    averaged_bursts: float = 32.0

    # Drafts.
    most_drafts: int = 6
    least_bar: float = 0.05  # The chance that a whole chain is right, on an idle fleet.
    drafts_end_at: float = 0.95  # How full the fleet, or the engine, is.
    bar_power: float = 5.0
    # Each draft has a pass of its own while jobs are cheap: with so few chats, and so light a trunk.
    split_chats: int = 8
    split_trunk_share: float = 1 / 100

    # Mirrors.
    mirrored: bool = True
    tokens_worth_a_copy: int = 8  # A takeover computes those that are missing in one pass.
    copy_bytes: int = 1 << 20
    catch_up_bytes: int = 2 << 20  # Each tick, beyond what was computed in it.
    most_unsent_bytes: int = 16 << 20
    most_copies_again: int = 4  # A mirror that is short of memory would lose the chat for ever.


COST_MEMORY = 0.95  # Of what batches took, after each.
QUICKEST_FADES = 1.0001  # With each answer.
HUNG_S, HUNG_FACTOR = 120.0, 100
REMEMBERED_S = 30.0
USUAL_OVER_LUCKY = 1.5
PAUSE_STRIDES = 4  # A freeze holds up every chat at once, so no median hides it. It counts as only so many.
PARKED_S = 0.002  # Between looks at the passes that wait for their grammar.
