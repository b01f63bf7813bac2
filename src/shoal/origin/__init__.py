"""The origin: takes published models in, keeps them whole, and sends them out."""
