-- How far the log has been read. Cursors and clocks use all 64 bits, so they are big-endian blobs.
CREATE TABLE progress (cursor BLOB NOT NULL);
INSERT INTO progress VALUES (zeroblob(8));

-- The furthest place that the user has read in each group.
CREATE TABLE read_mark (grp BLOB PRIMARY KEY, place BLOB NOT NULL) WITHOUT ROWID;

CREATE TABLE entry (
    arrival  INTEGER PRIMARY KEY AUTOINCREMENT,
    grp      BLOB NOT NULL,
    place    BLOB NOT NULL,
    id       BLOB,              -- a message's or an update's
    turn     BLOB,              -- a message's sender, and where it comes in their send order
    unread   INTEGER NOT NULL DEFAULT 0,
    late     INTEGER NOT NULL DEFAULT 0,
    urgent   INTEGER NOT NULL DEFAULT 0,
    asks     INTEGER NOT NULL DEFAULT 0, -- anyone for acknowledgement
    for_me   INTEGER NOT NULL DEFAULT 0, -- it mentions or asks the user
    pin      TEXT,              -- JSON
    reply_to BLOB,
    delivery TEXT,              -- JSON
    also     TEXT NOT NULL DEFAULT '[]', -- JSON
    what     TEXT NOT NULL      -- JSON
);
CREATE UNIQUE INDEX in_order ON entry (grp, place);
CREATE UNIQUE INDEX by_id ON entry (id, grp);
CREATE INDEX in_send_order ON entry (grp, turn) WHERE turn IS NOT NULL;
CREATE INDEX unread_on_time ON entry (grp, place) WHERE unread AND NOT late;
CREATE INDEX unread_late ON entry (grp, place) WHERE unread AND late;
CREATE INDEX unread_urgent ON entry (grp) WHERE unread AND urgent;
CREATE INDEX unread_for_me ON entry (grp, place) WHERE unread AND for_me;
CREATE INDEX pinned ON entry (grp, pin, urgent) WHERE pin IS NOT NULL;

CREATE TABLE draft (grp BLOB PRIMARY KEY, content TEXT NOT NULL) WITHOUT ROWID;

-- Counting 100,000 unread entries after every event would be the app's main cost.
CREATE TABLE tally (grp BLOB PRIMARY KEY, unread INTEGER NOT NULL) WITHOUT ROWID;

-- This node's updates that have been applied at some time, and whether they are pending again.
CREATE TABLE applied (grp BLOB, id BLOB, pending INTEGER NOT NULL, PRIMARY KEY (grp, id)) WITHOUT ROWID;

-- Messages' text without case or accents, by arrival. Trigrams need no spaces between words, so
-- they work in every script.
CREATE VIRTUAL TABLE words USING fts5 (
    text, sender UNINDEXED, tokenize = 'trigram case_sensitive 1', columnsize = 0
);
INSERT INTO words (words, rank) VALUES ('secure-delete', 1);
