package org.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.TimeZone;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.json.JSONArray;
import org.json.JSONException;
import org.json.JSONObject;

/** Keeps {@code tidewater node} running as a child, and passes on what that says should ring. */
public final class Node {
    /** It is called on other threads than the one that started the node. */
    public interface Listener {
        /** The node has started, and this is the link to its app. */
        void started(String link);

        /** The node has stopped, and these were its last words. It is about to be started again. */
        void stopped(String reason);

        /** Sound the alarm now. It is called again until the alarm is silenced. */
        void ring(Alarm alarm);

        /** Nothing rings any more. */
        void quiet();

        /** Sound once. */
        void chime(Alarm alarm);
    }

    /**
     * The interfaces are those of Wi-Fi, cables and the phone's own hotspot, and so none of mobile data. Wi-Fi
     * saves power while the screen is off, so others should not count on a phone to pass things on.
     */
    public static final List<String> PHONE_FLAGS =
            Arrays.asList(
                    "--interfaces", "wlan,eth,swlan,ap,softap,usb,rndis,ncm", "--sleeps", "--backups-in-app", "--log", "warn");

    public static final long RING_EVERY_MS = 10_000;
    private static final long PAUSE_MS = 1000;
    private static final int LAST_WORDS_CHARS = 1000;
    /** What Android gives for the access point to an app that may not know it. */
    private static final String HIDDEN = "02:00:00:00:00:00";

    private final File program;
    private final File data;
    private final File log;
    private final List<String> flags;
    private final Listener listener;
    private final Ringer ringer;
    /** For calls that Android's main thread may not make. After the end it drops them. */
    private final ScheduledExecutorService calls =
            new ScheduledThreadPoolExecutor(1, new ThreadPoolExecutor.DiscardPolicy());

    private final Thread keeper = new Thread("node") {
        @Override
        public void run() {
            keepRunning();
        }
    };

    private volatile Process process;
    private volatile Api api;
    private volatile String accessPoint;
    /** The node's mark for the alarms that it last gave. */
    private String tag;

    public Node(File program, File data, List<String> flags, long ringEveryMs, Listener listener) {
        this.program = program;
        this.data = data;
        this.flags = flags;
        this.listener = listener;
        log = new File(data + ".log");
        ringer = new Ringer(listener, ringEveryMs);
    }

    public void start() {
        keeper.start();
    }

    /** Stops the node cleanly, for good. */
    public void end() {
        keeper.interrupt();
        calls.shutdownNow();
        ringer.end();
        if (process != null) process.destroy();
    }

    /** The user's tap. If the node misses it, the alarm rings again. */
    public void silence(String id) {
        if (id.equals(Alarm.TRIAL)) ringer.setTrial(null);
        else callLater("DELETE", "/v1/alarms/" + id, null);
    }

    /** Rings after a while, if the node then answers. */
    public void tryAlarm(long afterMs) {
        Runnable trial = new Runnable() {
            @Override
            public void run() {
                if (call("GET", "/v1/alarms", null)) ringer.setTrial(new Alarm(new JSONObject()));
            }
        };
        calls.schedule(trial, afterMs, TimeUnit.MILLISECONDS);
    }

    /** Says which access point the phone has joined, since the node may not ask the kernel. Null is unknown. */
    public synchronized void join(String bssid) {
        String known = HIDDEN.equals(bssid) ? null : bssid;
        if (Objects.equals(known, accessPoint)) return;
        accessPoint = known;
        tellPlace();
    }

    private synchronized void tellPlace() {
        callLater("PUT", "/v1/me/place", new JSONObject(Collections.singletonMap("access_point", accessPoint)));
    }

    private void callLater(String method, String path, JSONObject body) {
        calls.execute(new Runnable() {
            @Override
            public void run() {
                call(method, path, body);
            }
        });
    }

    private boolean call(String method, String path, JSONObject body) {
        try {
            return api != null && api.call(method, path, body) != null;
        } catch (IOException stopped) {
            return false;
        }
    }

    private void keepRunning() {
        try {
            while (true) {
                String reason = runOnce();
                if (keeper.isInterrupted()) return;
                listener.stopped(reason);
                Thread.sleep(PAUSE_MS);
            }
        } catch (InterruptedException ended) {
            // The loop ends only here.
        } finally {
            if (process != null) process.destroy();
        }
    }

    /** Gives the reason why it has stopped. */
    private String runOnce() throws InterruptedException {
        try {
            process = command("node", flags).redirectError(log).start();
            String link = new BufferedReader(new InputStreamReader(process.getInputStream(), UTF_8)).readLine();
            if (link == null) {
                // The child of an earlier process of ours may still have the folder.
                command("stop", new ArrayList<String>()).start().waitFor();
            } else {
                api = new Api(process, data);
                tellPlace();
                listener.started(link);
                followAlarms();
            }
            int status = process.waitFor();
            String said = new String(Files.readAllBytes(log.toPath()), UTF_8);
            return said.substring(Math.max(0, said.length() - LAST_WORDS_CHARS)) + "(" + status + ")";
        } catch (IOException | JSONException error) {
            if (process != null) process.destroy();
            return error.toString();
        }
    }

    private ProcessBuilder command(String verb, List<String> more) {
        ProcessBuilder builder = new ProcessBuilder(program.getPath(), verb, "--data", data.getPath());
        builder.command().addAll(more);
        // Android has no /tmp, and no /etc/localtime.
        builder.environment().put("TZ", TimeZone.getDefault().getID());
        builder.environment().put("TMPDIR", data.getParent());
        return builder;
    }

    private void followAlarms() throws InterruptedException {
        while (process.isAlive() && !keeper.isInterrupted()) {
            try {
                String query = tag == null ? "" : "?wait_s=" + Api.WAIT_S + "&after=" + URLEncoder.encode(tag, "UTF-8");
                JSONObject alarms = new JSONObject(api.call("GET", "/v1/alarms" + query, null));
                JSONArray ringing = alarms.getJSONArray("ringing");
                JSONArray chimes = alarms.getJSONArray("chimes");
                ringer.setReal(ringing.length() == 0 ? null : new Alarm(ringing.getJSONObject(0)));
                for (int at = 0; at < chimes.length(); at++) listener.chime(new Alarm(chimes.getJSONObject(at)));
                tag = alarms.getString("tag");
            } catch (IOException | JSONException stoppedOrFailing) {
                Thread.sleep(PAUSE_MS);
            }
        }
    }
}
