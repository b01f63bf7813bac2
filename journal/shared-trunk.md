# One trunk for all engines

A wide trunk went to one engine, whose one event loop could feed a GPU a tenth of what it should carry. Now a process of its own holds the weights, and all engines give it orders.
