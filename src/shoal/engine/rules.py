"""All of an engine's tuning. Seconds here are a reader's or a processor's; the fleet supplies the others.

`Rules` are the policy, which tests and baselines vary. The constants after them are limits and memories.
"""

from dataclasses import dataclass


@dataclass(frozen=True, kw_only=True)
class Rules:
    # A step.
    pass_tokens: int = 32
    prompt_budget_s: float = 0.01  # Of one batch of prompts.
    inline_replies_s: float = 0.005  # A batch that is quicker than this is not worth a thread's hand-off.
    inline_prompts_s: float = 0.0005  # Less, since replies wait for what runs on the event loop.
    most_unchecked_tokens: int = 64

    # The door.
    short_prompt_tokens: int = 512  # New ones. Such a prompt passes those that are longer.
    long_share: float = 0.25  # Long prompts' pace over short ones', and what those must leave them.
    promised_tokens: int = 1024  # How much of a reply's memory is set aside at a time.
    longest_wait_s: float = 600.0
    most_idle_gaps: float = 4.0  # A gap longer than this many of an idle fleet's is wrecked,
    readable_gap_s: float = 0.5  # unless it is still easy to read along with.
    hiccup_gaps: float = 8.0  # For so many wrecked gaps, new chats wait for room and are not refused.
    few_chats: int = 8  # There is always room for so many, and jobs are cheap for them.

    # The window, as a share of the fleet's capacity.
    usual_share: float = 0.4  # What a burst may take before it has shown that it does no harm,
    first_share: float = 1 / 80  # and what the first one beside replies starts from.
    most_share: float = 1.2
    most_slowdown: float = 1.25  # Of replies. Beyond it, the share shrinks.
    calm_memory_s: float = 5.0  # Of their usual pace.
    lasting_s: float = 16.0  # A queue that stands for so long, and hardly drains, is no burst.
    lasting_slowdown: float = 2.0  # It may slow replies to so many times an idle fleet's pace.
    most_backlog_units: float = 15.0  # The share also shrinks while more than this waits at any layer.
    least_of_replies: float = 0.5  # Long prompts may always take so many tokens for each of a reply.
    window_units: float = 5.0  # A prompt's time in flight at each layer. Its last check takes two more.

    # Batch work.
    batch_fullness: float = 0.5  # Beside replies, it may fill the fleet, dispatchers and engines so far.
    batch_of_replies: float = 0.02  # It may always take so many tokens for each of a reply.

    # Waiting for others.
    unheard_s: float = 2.0  # A front that only stalled is soon back, so its chats outlast its link.
    stranded_s: float = 5.0  # For a layer that another engine reaches. Then its chats are given up.
    place_kept_s: float = 10.0  # At the door, for a retry.
    notice_period_s: float = 2.0
    idle_kept_s: float = 3600.0

    # Releasing tokens.
    paced: bool = True
    longest_first_delay_s: float = 1.0  # Whatever the fleet did lately. Later tokens may wait twice that.
    checked_quantile: float = 0.995
    buffer_strides: float = 32.0  # The most that a reply's buffer holds, beyond the time of a check.
    pace_memory: float = 0.9  # What is left of the pace after each review,
    pace_range: float = 1.3  # though it stays within this factor of what was last measured.
    least_stretch: float = 0.03  # By this share, tokens leave more slowly than they are made.
    late_share: float = 0.007  # While more gaps than this are late, the stretch grows
    stretch_gain: float = 0.2  # by this times the excess, in each review,
    most_stretch: float = 0.4  # up to this.
    stretch_credit: float = 0.05
    stretch_memory: float = 0.99
    first_burst_strides: float = 1.0  # Where drafts bring tokens in bursts, the delays grow by these,
    burst_strides: float = 3.0
    burst_stretch: float = 0.03  # and the gap by this share.
    longest_stride_s: float = 3.0  # That counts for those delays.
    ending_haste: float = 8.0  # A reply that is all checked leaves at so many times its usual pace.

    # Drafts.
    most_drafts: int = 6
    least_bar: float = 0.05  # The chance that a whole chain is right, on an idle fleet.
    # By how full the fleet, its dispatchers or the engine are: chains shorten to one draft, then to none.
    chains_shorten: tuple[float, float] = (0.35, 0.75)
    drafts_end: tuple[float, float] = (0.93, 0.97)
    full_wait_strides: float = 4.0  # The fleet counts as full once prompts wait for so long.
    split_trunk_share: float = 1 / 100  # With few chats and so light a trunk, each draft has its own pass.
    computing_share: float = 1 / 8  # Once the trunk's batch takes this share of the devices' time,
    computing_chats: int = 2  # there are drafts only with so few chats.

    # Mirrors.
    mirrored: bool = True
    tokens_worth_a_copy: int = 8  # A takeover computes those that are missing in one pass.
    copy_bytes: int = 1 << 20
    catch_up_bytes: int = 2 << 20  # Each tick, beyond what was computed in it.
    most_unsent_bytes: int = 16 << 20
    most_copies_again: int = 4  # A mirror that is short of memory would lose the chat for ever.

    # Evening out the engines' strides.
    slow_lateness: float = 0.06  # Beyond this, fronts spare the engine,
    moving_lateness: float = 0.12  # and beyond this, its replies move to their mirrors:
    moving_gain: float = 0.5  # each stride, this share of them times the excess.
    most_lateness: float = 0.4  # Relief shows two strides later, so more would overshoot.
    lateness_strides: float = 4.0  # Its memory.


TICK_S = 0.1  # Every other one is a review.
TIMER_S = 0.001  # The event loop's resolution.
PATIENCE_S = 3.0  # With a silent link. A quiet dispatcher's rows go to its standby long before.
QUIET_TICKS = 4  # A dispatcher reports about every other tick. One that misses its turn is passed over.
ENOUGH_STRENGTH = 0.85  # A primary that has just started takes over once it has this share of the devices.
HUNG_S, HUNG_FACTOR = 120.0, 100  # A batch has hung after so long, plus so many times its expected time.
JAM_S = 10.0
WARM_S = 60.0  # For so long after a turn, batch work does not take its conversation's memory.

REMEMBERED_S = 30.0  # Of how fast chats end and prompts are read. A backlog of this length is logged.
LEAST_SAMPLES, MOST_SAMPLES = 32, 1024  # That an estimate rests on.
FADING = 0.95  # What is left of a running mean after each batch, or each review.
PAUSE_STRIDES = 4  # A freeze holds up every chat at once, so no median hides it. It counts as only so many.
USUAL_OVER_LUCKY = 1.5  # An idle fleet's time for a row, over its quickest,
QUICKEST_FADES = 1.0001  # which grows by this with each answer.

# A record of guesses counts for as much as trust in the drafter when it has so many expected hits.
DOUBT = 16.0
CHAT_MEMORY, ENGINE_MEMORY = 0.98, 0.998  # What is left of a record after one of its passes.
MATCH_TOKENS = (2, 3, 4, 6, 9, 14)  # The lengths that lookup looks for.
EVEN_ODDS_TOKENS = 3.0  # A match of this length goes on in the same way half of the time.
SAME_WORD_CHANCE = 0.9  # Of a token that only finishes spelling what the small model has already guessed.
DRAFTED_CHATS = 32  # Each has a cache in the small model,
WINDOW_TOKENS = 2048  # which reads only so much of its end.
