# `shared` left out whom an order was for

**Fixed.** I24. Wrong answer. Found by an outside test of the clients.

## How it showed

An order for one boat was handed over, and `shared` printed it as if for everyone.

## Cause

Only `read` added the mentions.

## Fix

`shared` puts them after the sender, as `read` does.

## Cost

None known.

## Tests

The case `orders/shared_drops_addressee`.
