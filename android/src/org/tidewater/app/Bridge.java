package org.tidewater.app;

import android.content.ContentResolver;
import android.content.ContentValues;
import android.content.Intent;
import android.net.Uri;
import android.provider.MediaStore;
import android.webkit.JavascriptInterface;
import android.widget.Toast;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Base64;
import javax.net.SocketFactory;
import org.json.JSONException;
import org.json.JSONObject;
import org.tidewater.node.Alarm;
import org.tidewater.node.Desk;

/** All that the page can ask of the phone. The other end is web/js/android/bridge.js. It is called off the main thread. */
public final class Bridge {
    private static final Uri DOWNLOADS = Uri.parse("content://media/external/downloads");

    private final Screen screen;

    Bridge(Screen screen) {
        this.screen = screen;
    }

    @JavascriptInterface
    public String status() throws JSONException {
        Keeper keeper = Keeper.running;
        JSONObject status = new JSONObject().put("granted", new Needs(screen).granted());
        return status.put("trial", keeper == null ? null : keeper.trial()).toString();
    }

    @JavascriptInterface
    public void ask(String need) {
        screen.runOnUiThread(new Runnable() {
            @Override
            public void run() {
                new Needs(screen).ask(need);
            }
        });
    }

    @JavascriptInterface
    public void tryAlarm() {
        Keeper keeper = Keeper.running;
        if (keeper != null) keeper.tryAlarm();
    }

    @JavascriptInterface
    public void endTrial() {
        Keeper keeper = Keeper.running;
        if (keeper != null) keeper.node.silence(Alarm.TRIAL);
    }

    @JavascriptInterface
    public void shareApp() {
        Intent send = new Intent(Intent.ACTION_SEND).setType(Outbound.PACKAGE_TYPE);
        send.putExtra(Intent.EXTRA_STREAM, Outbound.PACKAGE).addFlags(Intent.FLAG_GRANT_READ_URI_PERMISSION);
        screen.startActivity(Intent.createChooser(send, null));
    }

    /** The answer comes as the event of that name, with no text if the desk can't be reached. */
    @JavascriptInterface
    public void askDesk(String event, String link, String application) {
        Keeper keeper = Keeper.running;
        SocketFactory sockets = keeper == null ? SocketFactory.getDefault() : keeper.wifi.sockets();
        new Thread("desk") {
            @Override
            public void run() {
                try {
                    screen.tell(event, new Desk(link).ask(application, sockets));
                } catch (IOException | JSONException | IllegalArgumentException unreached) {
                    screen.tell(event, "");
                }
            }
        }.start();
    }

    /** Makes an empty file in Downloads, and gives its address. Android takes its type from its name. */
    @JavascriptInterface
    public String beginFile(String name) {
        ContentValues row = new ContentValues();
        row.put(MediaStore.MediaColumns.DISPLAY_NAME, name);
        return files().insert(DOWNLOADS, row).getLastPathSegment();
    }

    @JavascriptInterface
    public void appendToFile(String file, String base64) throws IOException {
        try (OutputStream out = files().openOutputStream(Uri.withAppendedPath(DOWNLOADS, file), "wa")) {
            out.write(Base64.getDecoder().decode(base64));
        }
    }

    /** A file that is not whole is deleted. */
    @JavascriptInterface
    public void endFile(String file, boolean isWhole) {
        if (!isWhole && !file.isEmpty()) files().delete(Uri.withAppendedPath(DOWNLOADS, file), null, null);
        screen.runOnUiThread(new Runnable() {
            @Override
            public void run() {
                Toast.makeText(screen, isWhole ? R.string.saved : R.string.not_saved, Toast.LENGTH_LONG).show();
            }
        });
    }

    private ContentResolver files() {
        return screen.getContentResolver();
    }
}
