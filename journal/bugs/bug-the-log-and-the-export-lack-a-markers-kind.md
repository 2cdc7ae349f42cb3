# The log and the export lack a marker's kind

**Fixed.** F12. Wrong answer. Found by an outside test of outside formats.

A casualty was logged only as "on the map", since `logbook/line.rs` had one note for every symbol. It now says "on the map: casualty", in the log's language.

Test: the case `log/log_lacks_marker_kind`.
