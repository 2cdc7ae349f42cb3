# Idle connections stopped the node

**Fixed.** Hang. I960. Found by an outside test of the clients.

## How it showed

A client that leaked about 990 connections used up the process's descriptors. The node called its disk failing, and rang no SOS until they closed.

## Cause

The plain API had no bound on connections.

## Fix

The node takes all the descriptors that it may, and gives the API half of them, 4,096 at most. When that is full the idle ones are closed. A timeout for idle connections was not taken: a client that reuses one after a pause would fail where it used to work.

## Cost

With that many streams open, a further client waits. A buzzer inherits the higher limit.

## Test

The case `limits/idle_connections_stop_the_node`.
