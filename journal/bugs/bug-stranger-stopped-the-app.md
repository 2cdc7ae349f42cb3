# Any stranger could stop the app, and take the node to 1.2 GB

**Fixed.** Security and hang. Found by the review of cd740aa.

## How it showed

With only the victim's card, a stranger made 150 groups with 20 urgent replies of 16 KB in each. The list that the page fetches after every event was then 608 MB.
And 4,000 messages that were dated back held up the app for 17 s.

## Cause

The list had 20 whole pins for every group, requests included. A message that was dated back cost a scan of its conversation.

## Fix

The list leaves out requests, has 20 pins in all, and cuts each last message short. The index finds a sender's neighbouring messages by an index of their turns.

## Cost

The app's index takes about a third more disk.

## Tests

`strangers::a_strangers_requests_add_little_to_what_the_app_fetches` and `send_order::messages_that_are_dated_back_cost_no_more_than_others`.
The same 150 groups now give a list of 2 bytes, and a peak of 57 MB.

## Attempts to break it

A second reader ran the first attack again on real nodes, and tried no other. Another looked for more, by reading only, and found none.
