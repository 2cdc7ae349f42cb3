package org.tidewater.app;

import static android.Manifest.permission.ACCESS_COARSE_LOCATION;
import static android.Manifest.permission.ACCESS_FINE_LOCATION;
import static android.Manifest.permission.CAMERA;
import static android.Manifest.permission.RECORD_AUDIO;

import android.content.ClipData;
import android.content.Intent;
import android.content.pm.PackageManager;
import android.net.Uri;
import android.provider.MediaStore;
import android.webkit.GeolocationPermissions;
import android.webkit.PermissionRequest;
import android.webkit.ValueCallback;
import android.webkit.WebChromeClient;
import android.webkit.WebView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Answers the page's requests for the camera, the microphone, the position and files, as a browser would. */
final class Requests extends WebChromeClient {
    private final Screen screen;
    /** What to do once the user has answered each question. */
    private final Map<Integer, Runnable> waiting = new HashMap<>();

    private int asked;
    private ValueCallback chooser;

    Requests(Screen screen) {
        this.screen = screen;
    }

    boolean has(String permission) {
        return screen.checkSelfPermission(permission) == PackageManager.PERMISSION_GRANTED;
    }

    /** Asks the user unless the first is granted already, and goes on whatever the answer. */
    void ask(Runnable then, String... permissions) {
        if (has(permissions[0])) {
            then.run();
            return;
        }
        waiting.put(++asked, then);
        screen.requestPermissions(permissions, asked);
    }

    void onAnswer(int question) {
        Runnable then = waiting.remove(question);
        if (then != null) then.run();
    }

    /** The page never asks for both at once. */
    @Override
    public void onPermissionRequest(PermissionRequest request) {
        boolean isCamera = Arrays.asList(request.getResources()).contains(PermissionRequest.RESOURCE_VIDEO_CAPTURE);
        String permission = isCamera ? CAMERA : RECORD_AUDIO;
        String resource = isCamera ? PermissionRequest.RESOURCE_VIDEO_CAPTURE : PermissionRequest.RESOURCE_AUDIO_CAPTURE;
        Runnable answer = new Runnable() {
            @Override
            public void run() {
                if (has(permission)) request.grant(new String[] {resource});
                else request.deny();
            }
        };
        ask(answer, permission);
    }

    @Override
    public void onGeolocationPermissionsShowPrompt(String origin, GeolocationPermissions.Callback callback) {
        Runnable answer = new Runnable() {
            @Override
            public void run() {
                callback.invoke(origin, has(ACCESS_COARSE_LOCATION), false);
            }
        };
        ask(answer, ACCESS_COARSE_LOCATION, ACCESS_FINE_LOCATION);
    }

    @Override
    public boolean onShowFileChooser(WebView view, ValueCallback callback, FileChooserParams wanted) {
        onChosen(false, null);
        chooser = callback;
        Outbound.photo(screen).delete();
        Intent pick = wanted.createIntent();
        pick.putExtra(Intent.EXTRA_ALLOW_MULTIPLE, wanted.getMode() == FileChooserParams.MODE_OPEN_MULTIPLE);
        Runnable show = new Runnable() {
            @Override
            public void run() {
                Intent choice = Intent.createChooser(pick, null);
                if (has(CAMERA)) choice.putExtra(Intent.EXTRA_INITIAL_INTENTS, new Intent[] {takePhoto()});
                screen.startActivityForResult(choice, 0);
            }
        };
        ask(show, CAMERA);
        return true;
    }

    private Intent takePhoto() {
        Intent take = new Intent(MediaStore.ACTION_IMAGE_CAPTURE).putExtra(MediaStore.EXTRA_OUTPUT, Outbound.PHOTO);
        take.setClipData(ClipData.newRawUri("", Outbound.PHOTO));
        return take.addFlags(Intent.FLAG_GRANT_READ_URI_PERMISSION | Intent.FLAG_GRANT_WRITE_URI_PERMISSION);
    }

    void onChosen(boolean isOk, Intent data) {
        if (chooser == null) return;
        List<Uri> files = new ArrayList<>();
        ClipData several = data == null ? null : data.getClipData();
        if (Outbound.photo(screen).length() > 0) {
            files.add(Outbound.PHOTO);
        } else if (several != null) {
            for (int at = 0; at < several.getItemCount(); at++) addIfShared(files, several.getItemAt(at).getUri());
        } else if (data != null) {
            addIfShared(files, data.getData());
        }
        chooser.onReceiveValue(isOk && !files.isEmpty() ? files.toArray(new Uri[0]) : null);
        chooser = null;
    }

    /** With a path, another app could have the page send one of our own files. */
    private static void addIfShared(List<Uri> files, Uri file) {
        if (file != null && "content".equals(file.getScheme())) files.add(file);
    }
}
