# With two tabs, a waiting message went out after newer ones, and a draft was erased

**Fixed.** Loss. Found by a tester of the clients.

## How it showed

The node was down, and the tab in which a message was "Only on this page" was closed. The other tab never sent it. It went out at some later reload, after newer ones.
A draft that waited in the same way was gone once the other tab was closed or hidden.

## Cause

A page read the browser's storage only as it loaded. All drafts shared one entry there, which a tab with none of its own removed.

## Fix

Every tab takes up each stored message at once, and sends them in the order written. A lock keeps one tab from taking back what another is just trying.
Each group's draft has its own entry, which any tab shows and gives to the node, and removes only once the node has it.

## Cost

While the node is away, each open tab tries each message. The retry key keeps it from going out twice.

## Tests

The first three in `web/tests/waiting.test.js`.

## Attempts to break it

A tester typed through restarts in a browser, and it held. With the node down, a script that typed in a second tab just after a send had the sent text repeated there. That was not traced.
