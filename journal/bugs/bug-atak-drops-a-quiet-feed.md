# ATAK drops a quiet feed

**Fixed.** F3. Wrong answer. Found by an outside test of outside formats.

ATAK hangs up after 25 quiet seconds, and the feed could be silent for 300. A marker that came off before it called again stayed there, since only a connection remembered what it had told.

The feed now sends a pong after 10 quiet seconds, and gives each new reader the last day's removals, without their places. They are kept in memory, so what came off before the feed was started is still not told. ATAK was not run.

Tests: `a_reader_that_calls_again_hears_what_went_and_not_where_it_was` in `cli/atak/feed.rs`, and the case `atak/atak_quiet_feed_is_dropped`.
