"""The toy model's versions. Every machine makes the same bytes from the scenario."""

import contextlib
from collections.abc import Sequence
from pathlib import Path

from shoal.cluster.library import Library
from shoal.config.secrets import Secrets
from shoal.config.settings import Settings
from shoal.importing.calibration import calibrate
from shoal.lab import folded
from shoal.lab.scenario import Publish, Scenario
from shoal.model.experts.proof import Checker
from shoal.model.experts.slices import view_tensors
from shoal.model.format import Model
from shoal.model.toy import make_toy, vary_toy
from shoal.model.toy_text import toy_sample


def publish_events(scenario: Scenario) -> list[Publish]:
    return sorted((event for event in scenario.events if isinstance(event, Publish)), key=lambda e: e.at_s)


def make_versions(scenario: Scenario, folder: Path) -> list[Path]:
    """The folders of the first version, and of one for each `publish` event."""
    shape = scenario.model
    folders = [folder / "version-0"]
    model = make_toy(
        folders[0],
        seed=scenario.seed,
        layers=shape.layers,
        experts=shape.experts,
        top_k=shape.top_k,
        experts_per_slice=shape.experts_per_slice,
        hidden=shape.hidden,
        intermediate=shape.intermediate,
        hot_experts=shape.hot_experts,
        hot_share=shape.hot_share,
        hot_layout=shape.hot_layout,
        architecture=shape.architecture,
        arithmetic=shape.arithmetic,
        multi_token=bool(scenario.card and scenario.card.acceptance),
        encode_slice=folded.encode_folded if shape.folded else None,
    )
    for number, event in enumerate(publish_events(scenario), 1):
        folders.append(folder / f"version-{number}")
        model = vary_toy(model, folders[-1], seed=event.seed, changed=event.changed)
    for each in folders:
        calibrate(Model.open(each), toy_sample(), read_slice=folded.read_slice, compute=folded.compute)
    return folders


def plant_keys(folder: Path, coordinators: Sequence[Settings], secret: str) -> None:
    """An origin can't read folded slices, but makes no keys that it finds in its library."""
    model, check_secret = Model.open(folder), Secrets.unchanged(secret.strip()).derive("check")
    libraries = [Library(settings.library_dir, check_secret) for settings in coordinators]
    shape, hashes = model.manifest.architecture, list(model.manifest.slices_by_hash())
    hashes = [each for each in hashes if not all(library.keys_file(each).exists() for library in libraries)]
    slices = (folded.FoldedSlice(view_tensors(model.read(each))) for each in hashes)
    all_keys = folded.make_keys(Checker(check_secret, shape.hidden, shape.intermediate), slices)
    for slice_hash, keys in zip(hashes, all_keys, strict=True):
        for library in libraries:
            library.save_keys(slice_hash, keys)


def plant_files(folder: Path, coordinator: Settings) -> None:
    """Spares the warm-up a copy of a wide model to each machine, which has made the same files."""
    model, library = Model.open(folder), Library(coordinator.library_dir)
    for file_hash in model.manifest.files():
        with contextlib.suppress(FileExistsError):
            (library.files / file_hash).hardlink_to(model.path(file_hash))


def largest_slice_bytes(folder: Path) -> int:
    return max(info.size_bytes for layer in Model.open(folder).manifest.slices for info in layer)


def slices_by_version(folders: list[Path]) -> dict[str, list[str]]:
    models = map(Model.open, folders)
    return {m.version: [info.hash for layer in m.manifest.slices for info in layer] for m in models}
