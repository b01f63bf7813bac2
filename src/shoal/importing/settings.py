"""A checkpoint's settings that Shoal does not read. Any that is not known to be harmless is refused."""

import reprlib
from collections.abc import Container, Mapping
from typing import Any

from shoal.errors import BadInput

# Whatever their values, these leave the replies as they are.
_HARMLESS = {
    # Who wrote the checkpoint, and how it is loaded.
    *("architectures", "auto_map", "dtype", "is_llama_config", "model_type", "name_or_path"),
    *("tokenizer_class", "torch_dtype", "transformers.js_config", "transformers_version"),
    *("unsloth_fixed", "unsloth_version", "model_name"),
    # How another program runs it, and what that returns.
    *("attn_implementation", "cache_implementation", "chunk_size_feed_forward", "disable_compile"),
    *("ep_size", "pretraining_tp", "torchscript", "use_bfloat16", "use_cache"),
    *("output_attentions", "output_hidden_states", "output_logits", "output_router_logits", "output_scores"),
    *("remove_invalid_values", "renormalize_logits", "return_dict", "return_dict_in_generate"),
    *("assistant_confidence_threshold", "assistant_lookbehind", "target_lookbehind"),
    *("num_assistant_tokens", "num_assistant_tokens_schedule"),
    # Training.
    *("attention_dropout", "aux_loss_alpha", "finetuning_task", "gradient_checkpointing"),
    *("initializer_range", "router_aux_loss_coef", "seq_aux", "tf_legacy_loss"),
    # Other tasks, and other ways to search.
    *("id2label", "label2id", "num_labels", "problem_type", "task_specific_params", "is_decoder"),
    *("early_stopping", "length_penalty"),
    # The template places tokens, and a request gives its length.
    *("bos_token_id", "decoder_start_token_id", "pad_token_id", "sep_token_id", "max_length"),
}

# `transformers` writes these into either file, with values that ask for nothing.
_IDLE_VALUES: dict[str, Any] = {
    "add_cross_attention": False,
    "bad_words_ids": [],
    "begin_suppress_tokens": [],
    "diversity_penalty": 0,
    "do_sample": False,
    "encoder_no_repeat_ngram_size": 0,
    "encoder_repetition_penalty": 1,
    "epsilon_cutoff": 0,
    "eta_cutoff": 0,
    "guidance_scale": 1,
    "is_encoder_decoder": False,
    "min_length": 0,
    "min_new_tokens": 0,
    "no_repeat_ngram_size": 0,
    "num_beam_groups": 1,
    "num_beams": 1,
    "num_return_sequences": 1,
    "pruned_heads": {},
    "repetition_penalty": 1,
    "suppress_tokens": [],
    "temperature": 1,
    "tie_encoder_decoder": False,
    "token_healing": False,
    "top_k": 50,
    "top_p": 1,
    "typical_p": 1,
}


def unsupported(place: str, name: str, value: object) -> BadInput:
    shown = "" if isinstance(value, dict | list) else f" = {reprlib.repr(value)}"
    return BadInput(f"the checkpoint's {place} has {name[:64]}{shown}, which is not supported")


def refuse_unread(place: str, settings: Mapping[str, Any], known: Container[str], **implied: object) -> None:
    """A null counts as absent. `implied` has settings that Shoal does not read, but computes as given."""
    accepted = _IDLE_VALUES | implied
    for name, value in settings.items():
        is_harmless = name in _HARMLESS or name.startswith("_")  # So `transformers` marks its own notes.
        if name not in known and not is_harmless and value not in (None, accepted.get(name)):
            raise unsupported(place, name, value)
