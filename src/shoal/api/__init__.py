"""OpenAI's formats: request bodies in, and objects and stream events out. No I/O."""
