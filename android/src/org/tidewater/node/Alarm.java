package org.tidewater.node;

import org.json.JSONObject;

/** One entry of the node's {@code GET /v1/alarms}. */
public final class Alarm {
    /** The kind of the one that no message is behind. */
    public static final String TRIAL = "trial";

    public final String kind;
    public final String id;
    public final String group;
    public final String groupName;
    public final String senderName;
    public final String text;

    Alarm(JSONObject entry) {
        kind = entry.optString("kind", TRIAL);
        id = entry.optString("id", TRIAL);
        group = entry.optString("group");
        groupName = entry.optString("group_name");
        senderName = entry.optString("sender_name");
        text = entry.optString("text");
    }
}
