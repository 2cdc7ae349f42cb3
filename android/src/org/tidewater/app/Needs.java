package org.tidewater.app;

import static android.Manifest.permission.ACCESS_COARSE_LOCATION;
import static android.Manifest.permission.ACCESS_FINE_LOCATION;
import static android.Manifest.permission.CAMERA;
import static android.Manifest.permission.POST_NOTIFICATIONS;
import static android.Manifest.permission.RECORD_AUDIO;

import android.app.ActivityManager;
import android.app.NotificationChannel;
import android.app.NotificationManager;
import android.content.ActivityNotFoundException;
import android.content.Context;
import android.content.Intent;
import android.media.AudioManager;
import android.net.Uri;
import android.os.PowerManager;
import android.provider.Settings;
import org.json.JSONException;
import org.json.JSONObject;

/** What the page "Will it ring?" lists: whether the phone grants each thing, and the way to where it does. */
final class Needs {
    private final Screen screen;

    Needs(Screen screen) {
        this.screen = screen;
    }

    JSONObject granted() throws JSONException {
        NotificationManager notices = (NotificationManager) screen.getSystemService(Context.NOTIFICATION_SERVICE);
        AudioManager sound = (AudioManager) screen.getSystemService(Context.AUDIO_SERVICE);
        PowerManager power = (PowerManager) screen.getSystemService(Context.POWER_SERVICE);
        ActivityManager tasks = (ActivityManager) screen.getSystemService(Context.ACTIVITY_SERVICE);
        NotificationChannel alarms = notices.getNotificationChannel(Notices.ALARMS);
        boolean showsAlarms = alarms != null && alarms.getImportance() != NotificationManager.IMPORTANCE_NONE;
        int loudness = sound.getStreamVolume(AudioManager.STREAM_ALARM);
        Keeper keeper = Keeper.running;
        return new JSONObject()
                .put("notifications", notices.areNotificationsEnabled() && showsAlarms)
                .put("battery", power.isIgnoringBatteryOptimizations(screen.getPackageName()) && !tasks.isBackgroundRestricted())
                // Do Not Disturb mutes this stream if it lets no alarm through.
                .put("volume", 2 * loudness >= sound.getStreamMaxVolume(AudioManager.STREAM_ALARM)
                        && !sound.isStreamMute(AudioManager.STREAM_ALARM))
                .put("wifi", keeper != null && keeper.wifi.isJoined())
                .put("position", screen.requests.has(ACCESS_FINE_LOCATION))
                .put("camera", screen.requests.has(CAMERA))
                .put("microphone", screen.requests.has(RECORD_AUDIO));
    }

    void ask(String need) {
        PowerManager power = (PowerManager) screen.getSystemService(Context.POWER_SERVICE);
        switch (need) {
            case "notifications":
                askOrShowSettings(need, POST_NOTIFICATIONS);
                break;
            case "position":
                askOrShowSettings(need, ACCESS_FINE_LOCATION, ACCESS_COARSE_LOCATION);
                break;
            case "camera":
                askOrShowSettings(need, CAMERA);
                break;
            case "microphone":
                askOrShowSettings(need, RECORD_AUDIO);
                break;
            case "battery":
                if (power.isIgnoringBatteryOptimizations(screen.getPackageName())) showOwnSettings();
                else show(new Intent(Settings.ACTION_REQUEST_IGNORE_BATTERY_OPTIMIZATIONS, ownPackage()));
                break;
            default:
                show(new Intent(need.equals("wifi") ? Settings.ACTION_WIFI_SETTINGS : Settings.ACTION_SOUND_SETTINGS));
        }
    }

    /** Android stops asking once it has been refused, and before 13 it never asks about notifications. */
    private void askOrShowSettings(String need, String... permissions) {
        Runnable then = new Runnable() {
            @Override
            public void run() {
                try {
                    if (!granted().getBoolean(need)) showOwnSettings();
                } catch (JSONException impossible) {
                    throw new AssertionError(impossible);
                }
            }
        };
        screen.requests.ask(then, permissions);
    }

    private void showOwnSettings() {
        show(new Intent(Settings.ACTION_APPLICATION_DETAILS_SETTINGS, ownPackage()));
    }

    private void show(Intent settings) {
        try {
            screen.startActivity(settings);
        } catch (ActivityNotFoundException removedByItsMaker) {
            screen.startActivity(new Intent(Settings.ACTION_SETTINGS));
        }
    }

    private Uri ownPackage() {
        return Uri.fromParts("package", screen.getPackageName(), null);
    }
}
