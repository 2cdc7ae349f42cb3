# `shared` printed a call-off as an order

**Fixed.** Wrong answer. I962. Found by an outside test of the clients.

## How it showed

An admin's call-off in a handover read `(ORDER)`, followed by its reason.

## Cause

A call-off asks to be acknowledged, and the line for a quote looked only at that.

## Fix

It says `(CALLS OFF …)`, as `read` does.

## Cost

None.

## Test

The case `clients/shared_shows_a_call_off_as_an_order`.
