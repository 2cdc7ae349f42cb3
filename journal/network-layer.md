# The network layer

Two layers stand side by side behind [the seam](../docs/seam.md). The present one is the default. The next one is in
[`next`](../crates/tidewater-core/src/next), behind the core's feature `next-mesh`.

## The problem

In the present layer each node and group spends a shared channel for itself, and twelve notions of "congested" try to undo that.
Four designs were tried on a model without cryptography, and `trunked` was the best. Its parent, `hardened`, was ported into the core: that is where `next` began.

All figures are simulated, on seeds that nothing was tuned on. Each cell has the runs that held, those that left readings unshown, and the median run's p99.

| | present layer | the first port | `trunked`, on the model |
|---|---|---|---|
| 100 fields of 80 to 300 nodes, from 8810000 | 79; 15; 6.5 s | 79; 3; 3.4 s | 87; 1; 2.1 s |
| 12 fields of 400 to 800, from 9920000 | 6; 3; 10 s | 5; 5; 8.1 s | 8; 2; 1.9 s |

## When the next layer takes over

When, on fresh small and large fields, it leaves fewer runs unshown than the present one, holds no fewer, has half its median p99, is no slower on `main.toml`,
and passes every test of behaviour. Then the present one is deleted.

## Why a feature

A switch at run time would need a trait over some 60 calls, and both wires in one program, for the sake of a layer that is to be deleted.
The feature swaps six modules by their paths, so the state is written once and the default program has none of the next layer.
