"""From a Hugging Face checkpoint to a model folder."""

from shoal.model.importing.importer import import_model

__all__ = ["import_model"]
