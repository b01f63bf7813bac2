"""From a Hugging Face checkpoint to a model folder."""

from shoal.model.importing.importer import import_model
from shoal.model.importing.imports import find_or_import

__all__ = ["find_or_import", "import_model"]
