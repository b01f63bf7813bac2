# An account was short after an upgrade

In one upgrade from 0.3.1 under load, an account had paid 70 tokens less than its replies showed. That run's records are gone.
`benchmarks.cluster.upgrade_charges` repeats it with an account for each request. In no run did the new release lose what the old one had counted.
