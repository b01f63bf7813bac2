"""Replies that outlive their connection: background responses, and batches with their files.

A job is a request that the cluster itself retries. It is stored before it is accepted, a live front runs it
under its request id, and one compare-and-swap ends it. Attempts under one id all give the same answer,
so two fronts may run a job at once, and none needs a lease.
"""
