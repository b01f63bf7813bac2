"""All of an engine's tuning. Seconds here are a reader's or a processor's; the fleet supplies the others.

`Rules` are the policy, which tests and baselines vary. The constants after them are limits and memories.
"""

from dataclasses import dataclass

from shoal.model.trunk.shares import BATCH, LONG, SHARES


@dataclass(frozen=True, kw_only=True)
class Rules:
    # A step.
    chunk_tokens: int = 32  # Chunked prefill: a prompt goes through the layers in passes of this size.
    prefill_budget_s: float = 0.01  # Of one batch of prompts.
    shared_prefill_s: float = 0.02  # So much work of its prompts may be at a shared trunk, at least a pass.
    trunk_backlog_s: float = 0.5  # No prompt's pass starts while so much of its kind waits for the trunk.
    inline_decode_s: float = 0.005  # A batch that is quicker than this is not worth a thread's hand-off.
    inline_prefill_s: float = 0.0005  # Less, since replies wait for what runs on the event loop.
    most_unchecked_tokens: int = (
        64  # A reply runs so far ahead of its checks. While those queue, it runs only
    )
    unchecked_s: float = 2.0  # as far as they get in so long, or in `check_units`,
    least_unchecked_passes: int = 4  # but at least so far.
    # Fronts give up on an engine that is silent for a second. So one turn of its event loop ends once it has
    turn_logits: int = 1 << 21  # sampled from so many logits,
    turn_pages: int = 4096  # or gone through so many pages of waiting prompts.

    # Admission.
    short_prompt_tokens: int = 512  # New ones. Such a prompt passes those that are longer.
    quick_prompt_tokens: int = 96  # The rows of one with no more go to devices as a reply's do,
    quick_of_replies: float = 0.5  # unless more such rows are in flight than this share of replies' rows,
    quick_fullness: float = 0.85  # or the devices are fuller, since a reply's row costs them more,
    quick_saving_s: float = 1.0  # or that would save less. It saves about a unit at each layer.
    long_share: float = SHARES[LONG]  # Long prompts' least pace over short ones', and the same for memory.
    batch_line_share: float = (
        0.25  # Of the memory. One batch line of up to this size runs however short that is.
    )
    promised_tokens: int = 1024  # How much of a reply's memory is set aside at a time.
    longest_wait_s: float = 600.0
    booked_slack: float = (
        0.8  # A new chat's expected delay may take this share of the time that it can spare,
    )
    harmless_delay: float = 0.1  # and this share of its deadline in any case.
    wasting_share: float = 1 / 3  # Once so many replies miss their deadlines, a new chat's reply counts too,
    full_load: float = 0.8  # or the fleet is so full and so many new ones would,
    similar_deadlines: float = 2.0  # for deadlines of up to so many times theirs,
    refusing_share: float = 0.05  # for as long as so many chats are refused.
    caution_step: float = 0.05  # Each chat that is later than was guessed makes it book so much less then,
    missed_share: float = 0.2  # and each other takes back this share of that,
    most_caution: float = 3.0  # within this factor.
    lost_share: float = 0.5  # A miss counts only if the load took this share of the chat's time.
    idle_flight_decodes: float = 1.5  # A prompt's pass on an idle fleet, with its checks.
    most_idle_gaps: float = 4.0  # A gap longer than this many of an idle fleet's is wrecked,
    readable_gap_s: float = 0.5  # unless it is still easy to read along with.
    hiccup_gaps: float = 8.0  # For so many wrecked gaps, new chats wait for room and are not refused.
    few_chats: int = 8  # There is always room for so many.

    # The budget. A ceiling is a load of the fleet, which is 1 when it is full, and more while work queues.
    short_ceiling: float = 2.0
    long_ceilings: tuple[float, ...] = 0.7, 0.8, 1.15  # Where each prompt is held for
    long_waits_s: tuple[float, ...] = 0.0, 7.0, 20.0  # so long. Without replies, the last holds at once.
    felt_layers: int = 20  # With more, their load shows later, so beside replies they grow more slowly.
    batch_ceiling: float = 0.55
    batch_growth: float = 0.25  # Beside chats it grows this much more slowly, so that their buffers keep up.
    draft_loads: tuple[float, ...] = 0.35, 0.8, 0.9, 0.98  # At which a pass has the most, two, one and none.
    drafts_delays: float = 3.0  # They return so many times more slowly than they go.
    full_slowdown: float = (
        2.5  # For prompts, it is also full once replies take so many times their idle time.
    )
    least_idle_decode_s: float = 0.025  # No reader minds a few times this.
    least_believed: float = 0.1  # Beside replies, this share of the capacity that dispatchers report counts,
    most_of_seen: float = 4.0  # and so many times what the fleet has lately carried.
    kept_share: float = 0.9  # Of what an engine spends. The rest is dealt anew, so that shares even out.
    long_of_replies: float = 0.5  # However full it is, long prompts get so many tokens for each of a reply,
    lasting_of_replies: float = 3.0  # or so many once their queue lasts, unless the devices are full,
    batch_of_replies: float = SHARES[BATCH]  # and batch work so many.
    flight_units: float = 10.0  # A prompt's time in flight at each layer,
    check_units: float = 60.0  # and after the last, until the slowest of its many checks is in.

    # A crowd.
    crowd_growth: float = 2.0  # It is one when an engine's chats grow by this factor, and by a few more,
    crowd_arrival_s: float = 3.0  # within about so long.
    crowd_prompt_tokens: int = 128  # A prompt with more new tokens then counts as long,
    crowd_slowing: float = 0.2  # and long ones may slow replies by this share
    crowd_memory_s: float = 20.0  # of their mean over so long. That holds for twice as long.

    # Waiting for others.
    unheard_s: float = 2.0  # A front that only stalled is soon back, so its chats outlast its link.
    stranded_s: float = 5.0  # For a layer that another engine reaches. Then its chats are given up.
    place_kept_s: float = 10.0  # In a queue, for a retry.
    notice_period_s: float = 2.0
    idle_kept_s: float = 3600.0

    # Releasing tokens.
    paced: bool = True
    checked_quantile: float = 0.995  # A first token is held for as long as this share of checks take,
    longest_first_delay_s: float = 1.25  # but no longer than this.
    ample_holds: float = 2.25  # A buffer is ample once it holds tokens for so many times as long.
    longest_buffer_s: float = 2.0  # It holds them at most so much longer than a first token.
    pace_memory: float = 0.85  # What is left of the gap at which tokens are made, after each review.
    least_stretch: float = 0.04  # Tokens leave more slowly than that, by this share at least,
    most_stretch: float = 0.6  # and by this at most. In between, the pace is the quickest at which
    late_share: float = 0.005  # only this share of them would have been late,
    needs_memory_s: float = 30.0  # over so long.
    mild_stretch: float = 0.15  # A slower pace would itself be the p99 gap,
    most_late_share: float = 0.009  # so it is taken only to keep the late ones under this share.
    burst_stretch: float = 1.0  # With drafts it is at least this, if first tokens are not held,
    slack_decodes: float = 1.0  # and e times less for each so many decodes that they are.
    own_pace_gain: float = 2.0  # A reply has its own pace if its drafts gain so many times more, or less.
    first_decodes_s: tuple[float, ...] = 0.0, 2 / 3, 2.0, 5.0  # If drafts' bursts are so far apart,
    first_bursts_s: tuple[float, ...] = 0.0, 1.0, 1.5, 3.5  # a first token is held so much longer,
    burst_decodes: float = 6.0  # and later ones by at most so many decodes,
    longest_decode_s: float = 3.0  # of at most this length.
    ending_haste: float = 32.0  # A reply that is all checked leaves at so many times its usual pace.

    # Drafts.
    most_drafts: int = 6
    least_bar: float = 0.05  # The chance that a whole chain is right, on an idle fleet.
    loaded_bar: float = 0.36  # Less likely drafts yield only what they cost, and make bursts longer.
    full_bar: float = 0.48  # A wrong draft then takes a prompt's row.
    bar_loads: tuple[float, ...] = 0.2, 0.45, 0.75, 1.0  # The least bar grows to the one, and to the other.
    favoured_ranks: tuple[float, float] = (
        0.05,
        0.3,
    )  # By its lead, a reply is favoured wholly, and not at all.
    favoured_power: float = 1.6  # Its bar is then the others' to this power.
    split_trunk_share: float = 1 / 100  # With so light a trunk, each draft has its own bundle,
    split_slowdown: float = 2.5  # while a pass takes under so many times an idle one.
    split_loads: tuple[float, float] = 0.3, 0.55  # Of dispatchers or the engine: for all replies, and none.
    split_gain: float = 0.25  # Of each review.
    computing_share: float = 1 / 8  # Once the trunk's batch takes this share of next-door devices' time,
    computing_chats: int = 2  # there are drafts only with so few chats.

    # Mirrors.
    mirrored: bool = True
    tokens_worth_a_copy: int = 8  # A takeover computes those that are missing in one pass.
    copy_bytes: int = 1 << 20
    catch_up_bytes: int = 2 << 20  # Each tick, beyond what was computed in it.
    most_unsent_bytes: int = 16 << 20
    most_copies_again: int = 4  # A mirror that is short of memory would lose the chat for ever.

    # Evening out the engines' decodes.
    slow_lateness: float = 0.06  # Beyond this, fronts spare the engine,
    moving_lateness: float = 0.12  # and beyond this, its replies move to their mirrors:
    moving_gain: float = 0.5  # each decode, this share of them times the excess.
    most_lateness: float = 0.4  # Relief shows two decodes later, so more would overshoot.
    lateness_decodes: float = 4.0  # Its memory.
    starved_decodes: float = 2.0  # An engine that has limped badly for so long gives all its replies away.


TICK_S = 0.1  # Every other one is a review.
TIMER_S = 0.001  # The event loop's resolution.
TIMEOUT_S = 3.0  # With a silent link. A quiet dispatcher's rows go to its standby long before.
QUIET_TICKS = 4  # A dispatcher reports about every other tick. One that misses its turn is passed over.
UNREPORTED_TICKS = 15  # It has so long if it goes on answering bundles, as one with a full core does.
ENOUGH_STRENGTH = 0.85  # A primary that has just started takes over once it has this share of the devices.
HUNG_S, HUNG_FACTOR = 120.0, 100  # A batch has hung after so long, plus so many times its expected time.
SILENT_TRUNK_TICKS = 6  # Then its engines say so, and their chats move to other coordinators
SIBLINGS_REPORT_S = 0.5  # after so long, by when all engines of that trunk have said it.
JAM_S = 10.0
LEAST_AWAITED_TOKENS = 16  # A chat reads fewer itself, and does not wait for another that is reading them.
WARM_S = 60.0  # For so long after a turn, batch work does not take its conversation's memory.

FULL_BACKLOG_UNITS = 15.0  # A layer is full once so much work waits there.
# A dispatcher is once frames queue for this share of a row's time: if it uses half of its core, and if 90%.
FULL_QUEUE_ROWS = 0.6, 0.15
LEAST_ROW_S = 0.005  # That time counts as at least this.
REPORT_UNITS = 16.0  # Dispatchers report the devices' mean over so long a time.
FELT_S = 1.0  # Frames and replies take at least so long to show a change.

REMEMBERED_S = 30.0  # Of how fast chats end and prompts are read. A backlog of this length is logged.
FRESH_S = 3.0  # No chat is refused for a slow spell that is much longer ago.
LEAST_SAMPLES, MOST_SAMPLES = 32, 1024  # That an estimate rests on.
FADING = 0.95  # What is left of a running mean after each batch, or each review.
PAUSE_DECODES = 4  # A freeze holds up every chat at once, so no median hides it. It counts as only so many.
USUAL_OVER_LUCKY = 1.5  # An idle fleet's time for a row, over its quickest,
QUICKEST_FADES = 1.0001  # which grows by this with each answer.

# A record of guesses counts for as much as trust in the drafter when it has so many expected hits.
DOUBT = 16.0
CHAT_MEMORY, ENGINE_MEMORY = 0.98, 0.998  # What is left of a record after one of its passes.
MATCH_TOKENS = (2, 3, 4, 6, 9, 14)  # The lengths that lookup looks for.
EVEN_ODDS_TOKENS = 3.0  # A match of this length goes on in the same way half of the time.
SAME_WORD_CHANCE = 0.9  # Of a token that only finishes spelling what the small model has already guessed.
# Of a multi-token module's first, second and third guess, until it has a record (journal/multi-token.md).
MODULE_CHANCES = 0.85, 0.7, 0.36
RIVAL_LOGITS, RIVAL_GRADES = 2.5, 5  # A token is a guess's rival unless its logit is so much lower.
DRAFTED_CHATS = 32  # Each has a cache in the small model,
WINDOW_TOKENS = 2048  # which reads only so much of its end.
