"""Reads a checkpoint's config.json as one of the families, and refuses whatever that would not reproduce."""

from typing import Any

import msgspec

from shoal.errors import BadInput
from shoal.importing.families import FAMILIES, Config
from shoal.importing.quantization import read_quantization
from shoal.importing.settings import refuse_unread, unsupported
from shoal.importing.yarn import Yarn
from shoal.model.experts.expert_numpy import MAX_ROW_TERMS

# What the forward pass does in every family. A config may say so.
_IMPLIED: dict[str, Any] = {
    "decoder_sparse_step": 1,
    "hidden_act": "silu",
    "mlp_bias": False,
    "mlp_only_layers": [],
    "moe_layer_freq": 1,
    "partial_rotary_factor": 1,
    "rope_interleaved": False,
    "use_sliding_window": False,
}
# Releases of `transformers` differ in these names.
_OLDER_NAMES = {"num_experts": "num_local_experts", "num_mtp_layers": "num_nextn_predict_layers"}
_ROPE_PLACES = ("rope_parameters", "rope_scaling")
_READ_ELSEWHERE = ("eos_token_id", "quantization_config", *_ROPE_PLACES)
# Kimi K2.5 is K2 with an encoder of pictures. Only its text is served.
_WITH_PICTURES = "kimi_k25"
_OF_PICTURES = (
    *("ignore_index", "media_placeholder_token_id", "use_unified_vision_chunk", "video_placeholder"),
    *("projection_hidden_size", "projection_layer_norm_eps", "vision_config"),
    *("image_token_id", "video_token_id", "vision_start_token_id", "vision_end_token_id"),
)


def read_config(settings: dict[str, Any]) -> Config:
    """Refuses by name whatever the forward pass would not reproduce."""
    model_type = str(settings.get("model_type"))
    if model_type == _WITH_PICTURES:
        return _read_text_config(settings)
    if model_type not in FAMILIES:
        supported = ", ".join(sorted([*FAMILIES, _WITH_PICTURES]))
        raise BadInput(f"model_type {model_type[:64]!r} is not supported, only {supported}")
    family = FAMILIES[model_type]
    renamed = {new: settings[old] for old, new in _OLDER_NAMES.items() if old in settings}
    ropes = [_rope_settings(settings, place, "yarn" in family.__struct_fields__) for place in _ROPE_PLACES]
    if settings.get("yarn") is not None:
        raise unsupported("config.json", "yarn", settings["yarn"])
    flat = _agreed(settings, renamed, *ropes)
    known = {*family.__struct_fields__, *family.unused, *_OLDER_NAMES, *_READ_ELSEWHERE}
    kinds = flat.get("layer_types")
    usual = [kind for kind in kinds if kind in family.layer_types] if isinstance(kinds, list) else None
    refuse_unread(f"{model_type} config", flat, known, layer_types=usual, **_IMPLIED, **family.implied)
    try:
        quantization = read_quantization(flat.get("quantization_config"))
        config = msgspec.convert(flat, family).config()._replace(quantization=quantization)
    except msgspec.ValidationError as error:
        raise BadInput(f"the checkpoint's config.json is unusable for {model_type}: {error}") from None
    if (terms := config.architecture.top_k * config.architecture.intermediate) > MAX_ROW_TERMS:
        raise BadInput(
            f"top_k times intermediate, an expert's width, must be at most {MAX_ROW_TERMS}, not {terms}"
        )
    return config


def _read_text_config(settings: dict[str, Any]) -> Config:
    text = settings.get("text_config")
    if not isinstance(text, dict) or FAMILIES.get(str(text.get("model_type"))) is not FAMILIES["kimi_k2"]:
        raise BadInput(f"the text_config of {_WITH_PICTURES} must be one of kimi_k2 or deepseek_v3")
    shared = {name: settings.get(name) for name in ("quantization_config", "transformers_weights")}
    known = {"text_config", "eos_token_id", *shared, *_OF_PICTURES}
    refuse_unread(f"{_WITH_PICTURES} config", settings, known, tie_word_embeddings=False)
    return read_config(_agreed(text, shared))._replace(has_pictures=True)


def _agreed(*readings: dict[str, Any]) -> dict[str, Any]:
    """A setting may stand in several places, or under several names. A null counts as absent."""
    merged: dict[str, Any] = {}
    for reading in readings:
        for name, value in reading.items():
            if merged.get(name) is None:
                merged[name] = value
            elif value not in (None, merged[name]):
                raise BadInput(f"the checkpoint's config.json gives {name} two values: remove the wrong one")
    return merged


def _rope_settings(settings: dict[str, Any], place: str, knows_yarn: bool) -> dict[str, Any]:
    rope = settings.get(place) or {}
    if not isinstance(rope, dict):
        raise unsupported("config.json", place, rope)
    kind = rope.get("rope_type", rope.get("type", "default"))
    if kind != "default" and not (kind == "yarn" and knows_yarn):
        raise unsupported(place, "rope_type", kind)
    original = {"original_max_position_embeddings": settings.get("max_position_embeddings")} | rope
    if settings.get("original_max_position_embeddings"):
        original["original_max_position_embeddings"] = settings["original_max_position_embeddings"]
    common = {name: rope[name] for name in ("rope_theta", "partial_rotary_factor") if name in rope}
    stretch = Yarn.__struct_fields__ if kind == "yarn" else ()
    refuse_unread(place, rope, {"rope_type", "type", *common, *stretch}, factor=1)
    yarn = {name: original[name] for name in stretch if name in original}
    return common | {"yarn": yarn or None}
