"""The trunk on an NVIDIA GPU, in Triton, with NumPy's bits. It has never run on a GPU.

PyTorch only holds memory and graphs. With TRITON_INTERPRET=1 the same source runs on a CPU, slowly.
"""
