-- How far the log has been read. A cursor has 64 bits, and is kept as the signed number with the same.
-- The last arrival by then tells whether a copy has the entries that go with its cursor.
CREATE TABLE progress (cursor INTEGER NOT NULL, arrival INTEGER, checkpoints INTEGER NOT NULL, disk_mark BLOB);
INSERT INTO progress VALUES (0, NULL, 0, NULL);

-- The same count, on a page that is written only just before the file's log is emptied. A copy whose
-- log is from after that, and whose file is from before, has two counts that differ.
CREATE TABLE checkpoint (count INTEGER NOT NULL);
INSERT INTO checkpoint VALUES (0);

CREATE TABLE conversation (
    number    INTEGER PRIMARY KEY,
    grp       BLOB NOT NULL UNIQUE,
    unread    INTEGER NOT NULL DEFAULT 0, -- counting 100,000 after every event would be the app's main cost
    read_mark INTEGER NOT NULL DEFAULT 0  -- the clock of the furthest place that the user has read or written
);

-- There is one for every message that the node holds, so each byte here counts.
CREATE TABLE entry (
    arrival  INTEGER PRIMARY KEY AUTOINCREMENT,
    conv     INTEGER NOT NULL,
    clock    INTEGER NOT NULL,  -- this and the next are its place
    turn     BLOB NOT NULL,
    id       BLOB AS (substr(turn, -8)), -- the end of a message's or an update's
    what     INTEGER NOT NULL,  -- the cursor of its event
    delivery INTEGER,           -- likewise
    unread   INTEGER NOT NULL DEFAULT 0,
    late     INTEGER NOT NULL DEFAULT 0,
    urgent   INTEGER NOT NULL DEFAULT 0,
    asks     INTEGER NOT NULL DEFAULT 0, -- anyone for acknowledgement
    for_me   INTEGER NOT NULL DEFAULT 0, -- it mentions or asks the user
    cleared  INTEGER NOT NULL DEFAULT 0, -- of the mark that its event has
    answered INTEGER NOT NULL DEFAULT 0, -- it is not to be pinned again. The node has the user's answer
    pin      TEXT,              -- JSON
    also     TEXT,              -- JSON
    shelf    INTEGER,           -- whose secret masks the next
    trace    BLOB               -- see sieve.rs
);
-- Few entries share a clock, so those are sorted as they are read.
CREATE INDEX in_order ON entry (conv, clock);
CREATE INDEX by_turn ON entry (conv, turn);
CREATE INDEX by_id ON entry (id);
CREATE INDEX unread_on_time ON entry (conv, clock) WHERE unread AND NOT late;
CREATE INDEX unread_late ON entry (conv, clock) WHERE unread AND late;
CREATE INDEX unread_urgent ON entry (conv) WHERE unread AND urgent;
CREATE INDEX unread_for_me ON entry (conv, clock) WHERE unread AND for_me;
CREATE INDEX pinned ON entry (conv, pin, urgent) WHERE pin IS NOT NULL;

-- SQLite leaves old bytes behind when it moves rows. The padding pushes a text into pages of its
-- own, which stay put, and are zeroed when it is deleted.
CREATE TABLE draft (conv INTEGER PRIMARY KEY, padding BLOB NOT NULL, content TEXT NOT NULL);

-- This node's updates that have been applied at some time, and whether they are pending again.
CREATE TABLE applied (conv INTEGER, id BLOB, pending INTEGER NOT NULL, PRIMARY KEY (conv, id)) WITHOUT ROWID;

-- The lost devices that this one replaces in each group. What was meant for them there is meant for the user.
CREATE TABLE forebear (conv INTEGER, id BLOB, PRIMARY KEY (conv, id)) WITHOUT ROWID;

-- The alarms that have had a tap, by the ends of their IDs. No ID outlasts its message.
CREATE TABLE silenced (id BLOB PRIMARY KEY) WITHOUT ROWID;
CREATE TRIGGER unsilence AFTER DELETE ON entry BEGIN DELETE FROM silenced WHERE id = old.id; END;
