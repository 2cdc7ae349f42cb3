package org.tidewater.app;

import android.app.KeyguardManager;
import android.app.Service;
import android.content.BroadcastReceiver;
import android.content.Context;
import android.content.Intent;
import android.content.IntentFilter;
import android.content.SharedPreferences;
import android.content.pm.ServiceInfo;
import android.os.IBinder;
import android.os.PowerManager;
import android.os.SystemClock;
import java.io.File;
import org.tidewater.node.Alarm;
import org.tidewater.node.Node;

/** The foreground service. It keeps the processor awake and the node running, until the user stops it. */
public final class Keeper extends Service implements Node.Listener {
    static final String STOP = "stop";
    static final String SILENCE = "silence";
    /** The extra that has an alarm's ID. */
    static final String ALARM = "alarm";

    static final String IS_STOPPED = "is_stopped";
    /** A minute, and time to lock the phone. */
    private static final long TRIAL_MS = 70_000;
    /** The most that a trial may be late by. More means that the phone has frozen the app. */
    private static final long TRIAL_SLACK_MS = 10_000;

    /** The one that is running, if any. */
    static volatile Keeper running;

    volatile String link;
    volatile String failure;
    Node node;
    Wifi wifi;

    /** Only a store that was closed is sure not to pass for a backup once a new Android has relabelled it. */
    private final BroadcastReceiver shutdown = new BroadcastReceiver() {
        @Override
        public void onReceive(Context context, Intent intent) {
            node.end();
        }
    };

    private Notices notices;
    private PowerManager.WakeLock processor;
    private volatile long trialDue;
    private volatile String trialOutcome;

    static SharedPreferences settings(Context context) {
        return context.getSharedPreferences("keeper", MODE_PRIVATE);
    }

    static void start(Context context) {
        settings(context).edit().putBoolean(IS_STOPPED, false).apply();
        context.startForegroundService(new Intent(context, Keeper.class));
    }

    @Override
    public void onCreate() {
        notices = new Notices(this);
        goForeground();
        // The node's timers wake no sleeping phone.
        processor = ((PowerManager) getSystemService(POWER_SERVICE)).newWakeLock(PowerManager.PARTIAL_WAKE_LOCK, "tidewater:node");
        processor.acquire();
        File program = new File(getApplicationInfo().nativeLibraryDir, "libtidewater.so");
        node = new Node(program, new File(getNoBackupFilesDir(), "node"), Node.PHONE_FLAGS, Node.RING_EVERY_MS, this);
        wifi = new Wifi(this, node);
        node.start();
        registerReceiver(shutdown, new IntentFilter(Intent.ACTION_SHUTDOWN));
        running = this;
    }

    /** A service of the kind dataSync would get six hours a day, and could not start at boot. */
    private void goForeground() {
        startForeground(Notices.RUNNING, notices.running(), ServiceInfo.FOREGROUND_SERVICE_TYPE_CONNECTED_DEVICE);
    }

    @Override
    public int onStartCommand(Intent intent, int flags, int id) {
        String action = intent == null ? null : intent.getAction();
        if (STOP.equals(action)) {
            settings(this).edit().putBoolean(IS_STOPPED, true).apply();
            stopSelf();
        } else if (SILENCE.equals(action)) {
            node.silence(intent.getStringExtra(ALARM));
        } else {
            // It shows the notice again, which may have been allowed since.
            goForeground();
        }
        return START_STICKY;
    }

    @Override
    public IBinder onBind(Intent intent) {
        return null;
    }

    @Override
    public void onDestroy() {
        running = null;
        unregisterReceiver(shutdown);
        wifi.release();
        node.end();
        processor.release();
    }

    void tryAlarm() {
        trialDue = SystemClock.elapsedRealtime() + TRIAL_MS;
        trialOutcome = null;
        node.tryAlarm(TRIAL_MS);
    }

    /** How the last trial went, as the page words it. Null if there was none. */
    String trial() {
        if (trialDue == 0 || trialOutcome != null) return trialOutcome;
        return isTrialLate() ? "late" : "waiting";
    }

    private boolean isTrialLate() {
        return SystemClock.elapsedRealtime() > trialDue + TRIAL_SLACK_MS;
    }

    @Override
    public void started(String link) {
        this.link = link;
        failure = null;
    }

    @Override
    public void stopped(String reason) {
        link = null;
        failure = reason;
    }

    @Override
    public void ring(Alarm alarm) {
        if (alarm.kind.equals(Alarm.TRIAL) && trialOutcome == null) {
            boolean isLocked = ((KeyguardManager) getSystemService(KEYGUARD_SERVICE)).isKeyguardLocked()
                    || !((PowerManager) getSystemService(POWER_SERVICE)).isInteractive();
            trialOutcome = isTrialLate() ? "late" : isLocked ? "rang" : "unlocked";
        }
        notices.ring(alarm);
    }

    @Override
    public void quiet() {
        notices.quiet();
    }

    @Override
    public void chime(Alarm alarm) {
        notices.chime(alarm);
    }
}
