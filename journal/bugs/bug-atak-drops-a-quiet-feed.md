# ATAK drops a quiet feed

**Fixed.** F3. Wrong answer. Found by an outside test of outside formats.

ATAK hangs up after 25 quiet seconds, and the feed could be silent for 300. A marker that came off before it called again stayed there, since only a connection remembered what it had told.

The feed now sends a pong after 10 quiet seconds, and gives each new reader the last day's removals, without their places. It also keeps the IDs of the markers that it has told of in the data folder, so a later feed takes off those that have gone, however long ago. The case for that is `atak/atak_misses_removal_between_feeds`. ATAK was not run.

Tests: `a_reader_that_calls_again_hears_what_went_and_not_where_it_was` in `cli/atak/feed.rs`, and the case `atak/atak_quiet_feed_is_dropped`.
