package org.tidewater.app;

import android.app.Activity;
import android.content.Intent;
import android.net.Uri;
import android.os.Bundle;
import android.os.Handler;
import android.view.Gravity;
import android.webkit.RenderProcessGoneDetail;
import android.webkit.WebResourceRequest;
import android.webkit.WebSettings;
import android.webkit.WebView;
import android.webkit.WebViewClient;
import android.widget.TextView;
import org.json.JSONObject;

/** Shows the node's own app, and no other page. */
public final class Screen extends Activity implements Runnable {
    /** The extra that has the ID of a group to open. */
    static final String GROUP = "group";

    private static final long LOOK_EVERY_MS = 500;

    Requests requests;
    private Handler timer;
    private TextView waiting;
    private WebView page;
    /** The link that the page was opened with. */
    private Uri shown;
    /** The tap on a notice, until it has been acted on. */
    private Intent tap;

    @Override
    protected void onCreate(Bundle state) {
        super.onCreate(state);
        timer = new Handler(getMainLooper());
        waiting = new TextView(this);
        waiting.setGravity(Gravity.CENTER);
        setContentView(waiting);
        requests = new Requests(this);
        page = new WebView(this);
        WebSettings settings = page.getSettings();
        settings.setJavaScriptEnabled(true);
        settings.setDomStorageEnabled(true);
        settings.setMediaPlaybackRequiresUserGesture(false);
        // So that a new window is refused. Otherwise it would take the place of this one.
        settings.setSupportMultipleWindows(true);
        // The page then leaves the ringing to us.
        settings.setUserAgentString(settings.getUserAgentString() + " TidewaterAndroid");
        page.addJavascriptInterface(new Bridge(this), "tidewaterAndroid");
        page.setWebChromeClient(requests);
        page.setWebViewClient(new Guard());
        if (state == null) tap = getIntent();
    }

    @Override
    protected void onNewIntent(Intent intent) {
        tap = intent;
    }

    @Override
    protected void onResume() {
        super.onResume();
        Keeper.start(this);
        run();
    }

    @Override
    protected void onPause() {
        super.onPause();
        timer.removeCallbacks(this);
    }

    @Override
    protected void onDestroy() {
        super.onDestroy();
        setContentView(waiting);
        page.destroy();
        Outbound.photo(this).delete();
    }

    /** An open page outlives a restart of the node, unless that has had to take another port. */
    @Override
    public void run() {
        timer.postDelayed(this, LOOK_EVERY_MS);
        Keeper keeper = Keeper.running;
        String link = keeper == null ? null : keeper.link;
        if (link == null) {
            String failure = keeper == null ? null : keeper.failure;
            waiting.setText(failure == null ? getString(R.string.starting) : failure);
            return;
        }
        String group = tap == null ? null : tap.getStringExtra(GROUP);
        boolean hasGroup = group != null && group.matches("[0-9a-f]+");
        if (shown == null || shown.getPort() != Uri.parse(link).getPort()) {
            shown = Uri.parse(link);
            page.loadUrl(hasGroup ? link + "&group=" + group : link);
            setContentView(page);
        } else if (hasGroup) {
            tell("open-group", group);
        }
        String alarm = tap == null ? null : tap.getStringExtra(Keeper.ALARM);
        if (alarm != null && alarm.matches("\\w+")) keeper.node.silence(alarm);
        tap = null;
    }

    /** Gives the page an event. */
    void tell(String event, String detail) {
        String script = "dispatchEvent(new CustomEvent(" + JSONObject.quote(event) + ",{detail:" + JSONObject.quote(detail) + "}))";
        timer.post(new Runnable() {
            @Override
            public void run() {
                page.evaluateJavascript(script, null);
            }
        });
    }

    @Override
    public void onBackPressed() {
        if (page.canGoBack()) page.goBack();
        else moveTaskToBack(true);
    }

    @Override
    public void onRequestPermissionsResult(int request, String[] permissions, int[] results) {
        requests.onAnswer(request);
    }

    @Override
    protected void onActivityResult(int request, int result, Intent data) {
        requests.onChosen(result == RESULT_OK, data);
    }

    private final class Guard extends WebViewClient {
        /** Any other page would have the bridge. */
        @Override
        public boolean shouldOverrideUrlLoading(WebView view, WebResourceRequest request) {
            return !shown.getAuthority().equals(request.getUrl().getAuthority());
        }

        /** Android kills a hidden page for its memory. Unless that is handled, it kills the service too. */
        @Override
        public boolean onRenderProcessGone(WebView view, RenderProcessGoneDetail detail) {
            recreate();
            return true;
        }
    }
}
