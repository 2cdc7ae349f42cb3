package org.tidewater.app;

import android.app.Notification;
import android.app.NotificationChannel;
import android.app.NotificationManager;
import android.app.PendingIntent;
import android.content.Context;
import android.content.Intent;
import android.media.AudioAttributes;
import android.media.AudioManager;
import android.media.ToneGenerator;
import android.net.Uri;
import android.os.VibrationEffect;
import android.os.Vibrator;
import android.util.Log;
import org.tidewater.node.Alarm;

/** What the user sees, hears and feels outside the page. */
final class Notices {
    static final int RUNNING = 1;
    private static final int RINGING = 2;
    private static final int CHIMED = 3;
    static final String ALARMS = "alarms";
    private static final int SOUND_MS = 4000;
    private static final long[] BUZZES_MS = {0, 800, 300, 800, 300, 800};

    private final Context context;
    private final NotificationManager manager;
    private final Vibrator vibrator;
    private ToneGenerator tone;

    Notices(Context context) {
        this.context = context;
        manager = (NotificationManager) context.getSystemService(Context.NOTIFICATION_SERVICE);
        vibrator = (Vibrator) context.getSystemService(Context.VIBRATOR_SERVICE);
        NotificationChannel alarms = channel(ALARMS, R.string.alarms, NotificationManager.IMPORTANCE_HIGH);
        alarms.setSound(null, null);
        manager.createNotificationChannel(alarms);
        manager.createNotificationChannel(channel("chimes", R.string.chimes, NotificationManager.IMPORTANCE_HIGH));
        manager.createNotificationChannel(channel("running", R.string.running, NotificationManager.IMPORTANCE_LOW));
    }

    private NotificationChannel channel(String id, int name, int importance) {
        return new NotificationChannel(id, context.getString(name), importance);
    }

    Notification running() {
        return notice("running", new Intent(context, Screen.class))
                .setContentTitle(context.getString(R.string.running))
                .addAction(action(R.string.stop, new Intent(context, Keeper.class).setAction(Keeper.STOP)))
                .build();
    }

    /**
     * The sound is the app's own, as an alarm clock's is. A notification's would be muted on a silenced phone, and
     * would end when the user only pulled down the shade.
     */
    synchronized void ring(Alarm alarm) {
        Intent silence = about(alarm, new Intent(context, Keeper.class).setAction(Keeper.SILENCE));
        Intent open = about(alarm, new Intent(context, Screen.class));
        Notification.Builder notice = of(ALARMS, alarm, open).setCategory(Notification.CATEGORY_ALARM).setOngoing(true);
        manager.notify(RINGING, notice.addAction(action(R.string.silence, silence)).build());
        AudioAttributes asAlarm = new AudioAttributes.Builder().setUsage(AudioAttributes.USAGE_ALARM).build();
        vibrator.vibrate(VibrationEffect.createWaveform(BUZZES_MS, -1), asAlarm);
        try {
            if (tone == null) tone = new ToneGenerator(AudioManager.STREAM_ALARM, ToneGenerator.MAX_VOLUME);
            tone.startTone(ToneGenerator.TONE_CDMA_HIGH_L, SOUND_MS);
        } catch (RuntimeException busy) {
            Log.w("tidewater", "no sound could be made, so the next ring tries again", busy);
        }
    }

    synchronized void quiet() {
        manager.cancel(RINGING);
        vibrator.cancel();
        if (tone != null) tone.release();
        tone = null;
    }

    void chime(Alarm alarm) {
        Intent open = new Intent(context, Screen.class).setData(Uri.fromParts("group", alarm.group, null));
        Notification.Builder notice = of("chimes", alarm, open.putExtra(Screen.GROUP, alarm.group));
        manager.notify(alarm.group, CHIMED, notice.setCategory(Notification.CATEGORY_MESSAGE).setAutoCancel(true).build());
    }

    /** Android takes two intents that differ only in their extras for one. */
    private static Intent about(Alarm alarm, Intent intent) {
        intent.setData(Uri.fromParts("alarm", alarm.id, null));
        return intent.putExtra(Keeper.ALARM, alarm.id).putExtra(Screen.GROUP, alarm.group);
    }

    private Notification.Builder of(String channel, Alarm alarm, Intent open) {
        boolean isTrial = alarm.kind.equals(Alarm.TRIAL);
        String title = isTrial ? context.getString(R.string.trial) : alarm.senderName + " · " + alarm.groupName;
        return notice(channel, open)
                .setContentTitle(alarm.kind.equals("sos") ? "SOS · " + title : title)
                .setContentText(alarm.text)
                .setVisibility(Notification.VISIBILITY_PRIVATE);
    }

    private Notification.Builder notice(String channel, Intent open) {
        PendingIntent tap = PendingIntent.getActivity(context, 0, open, PendingIntent.FLAG_IMMUTABLE);
        return new Notification.Builder(context, channel).setSmallIcon(R.drawable.wave).setContentIntent(tap);
    }

    private Notification.Action action(int label, Intent intent) {
        PendingIntent tap = PendingIntent.getService(context, 0, intent, PendingIntent.FLAG_IMMUTABLE);
        return new Notification.Action.Builder(null, context.getString(label), tap).build();
    }
}
