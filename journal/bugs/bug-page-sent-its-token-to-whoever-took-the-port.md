# The page gave its token to whoever took the node's port

**Fixed.** Security. Found by the review of cd740aa.

## How it showed

A node stopped, another user of the machine listened at its port, and the open page sent the token there within a second. The token outlasts restarts.

## Cause

The page knew its node only by the address.

## Fix

An open page no longer sends the token at all. It has the node prove the token, by an HMAC of a challenge, the node's run and its port, and sends a pass that is good only for that run.
Until then it sends nothing, and messages wait. The port is in the proof because a node whose port is taken moves to another, where the impostor could ask it.

The packaged service has its app at port 474, which no other user can bind.

If the user loads a page from that port meanwhile, the browser runs the impostor's script as the app, with all that the app has stored. So wherever anyone could bind its port, a node prints a *ticket*:
a link with a new name under `localhost`, where no worker can be waiting, and a key that dies with the run. The page trades it for the token, which it keeps in memory alone, so it outlives a restart while it is open.
It stores no text, has no service worker, loads no script after its start, and sends nothing more once a worker has taken it over.
A browser may look for such a name at `::1` as well as at `127.0.0.1`, where an impostor could wait while the node runs. So a node takes its port at both, or not at all.
No such name leads to any other loopback address, so there the link has no token, and only the API is of use.
A browser may have stored the token from an earlier version's link, so that token is replaced once.

At first a node gave a link that lasts where it saw no other person's account, to spare the user a tap at each start. But a service that has been broken into can take the port there too. These would not have saved that link:

- A key that the browser won't export. The impostor can leave a service worker behind, which uses the key once the node is back.
- A key for one run, at the same address. That worker would get the next one from the link.
- Have the system hold the port, by socket activation. But an open page would then start a node that had been stopped. The low port does as much without that.

## Cost

One more request whenever the page connects. **Outside the packaged service, no link lasts.** A device that is started daily loses its bookmark each time, and its leave to notify, until the user gives that again.
With a ticket, a page that is reloaded after a restart needs the new link and its settings again, does not open while its node is stopped, and asks before it is closed with unsent text. Phones are not affected: they know their node by its certificate.
The service gets the capability to bind low ports, and its app needs a new link once. Where the system lets anyone bind them, as many containers do, it has tickets too. Clients must read the token anew after the upgrade.

## Tests

`port.test.js` has the case that showed it, with an impostor who also relays proofs, and that passes now. It has the thief's page in two browsers, and a tab and a worker that it leaves behind.
It also has that page at a fixed port, where the link used to last, and another loopback address. `copies::a_token_that_an_earlier_version_may_have_left_in_a_browser_is_replaced_once` has the upgrade.
`bad_input::nobody_else_has_the_apis_port_at_the_other_loopback_address_while_a_node_runs` has the two addresses.
`packaging/test.sh` holds the unit to a low port. By hand, a node with only that capability served at 474, and once it had stopped another user could take 4748 and not 474. It has not been run under systemd.

## Attempts to break it

A second reader offered the proof, the run and an earlier run's pass as tokens, and all were refused. **But a page that nobody touches is not safe either.**
Chromium's clock was put on by 25 hours while an impostor held the port. Five minutes later it fetched the impostor's service worker by itself, which loaded a page that sent the token.
That was at a link that lasts. A page with a ticket has no worker to be replaced.
A second reader went through the tickets, by reading only, and found no way to the token in Chromium or Firefox. A browser that asks the network for names under `localhost` would have to trust its answer, and none has been tried.
A tester, without a browser, offered a ticket's key, both proofs and an earlier run's pass, and asked from other origins and hosts. None got the token, and the command line did not call a port whose node had been killed.
