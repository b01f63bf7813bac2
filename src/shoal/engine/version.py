from shoal.cluster.engine_plan import has_wide_trunk
from shoal.model.format import Model
from shoal.model.text.grammar import Vocabulary
from shoal.model.trunk.forward import Trunk


class Version:
    """A model, loaded and ready to run."""

    def __init__(self, model: Model, threads: int = 1) -> None:
        self.id = model.version
        self.shape = model.manifest.architecture
        self.layers, self.width = self.shape.layers, self.shape.hidden
        self.trunk = Trunk(model, threads)
        self.is_wide = has_wide_trunk(model.manifest)
        self.vocabulary = Vocabulary(model)
        self.head_weight = self.shape.vocab / (3 * self.shape.hidden)  # The head's work, in layers.
