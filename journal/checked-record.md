# The checked record of 0.4.0

Someone who wrote none of the program extended [the outside check](../outside/promises/README.md) to admins, orders, calls for help and wrong clocks, and ran it on real processes.
It found I940, a right clock that is called wrong, and I941, a draft that its own node refuses. Each has [an entry](bugs/open.md) and a case.
