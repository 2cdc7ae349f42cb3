package org.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import org.json.JSONException;
import org.json.JSONObject;

/** The HTTP API of one run of the node. */
final class Api {
    /** The longest that the node is asked to hold an answer back. */
    static final int WAIT_S = 120;

    private final Process process;
    private final String url;
    private final String token;

    Api(Process process, File data) throws IOException, JSONException {
        JSONObject endpoint = new JSONObject(new String(Files.readAllBytes(new File(data, "api.json").toPath()), UTF_8));
        this.process = process;
        url = endpoint.getString("url");
        token = endpoint.getString("token");
    }

    String call(String method, String path, JSONObject body) throws IOException {
        // Any other app could have taken the port since, and must not be sent the token.
        if (!process.isAlive()) throw new IOException("the node has stopped");
        HttpURLConnection call = (HttpURLConnection) URI.create(url + path).toURL().openConnection(Proxy.NO_PROXY);
        call.setRequestMethod(method);
        call.setRequestProperty("Authorization", "Bearer " + token);
        call.setReadTimeout(2 * WAIT_S * 1000);
        if (body != null) {
            call.setRequestProperty("Content-Type", "application/json");
            call.setDoOutput(true);
            try (OutputStream out = call.getOutputStream()) {
                out.write(body.toString().getBytes(UTF_8));
            }
        }
        try (InputStream in = call.getInputStream()) {
            return readAll(in);
        }
    }

    static String readAll(InputStream in) throws IOException {
        ByteArrayOutputStream all = new ByteArrayOutputStream();
        byte[] buffer = new byte[4096];
        for (int length = in.read(buffer); length >= 0; length = in.read(buffer)) all.write(buffer, 0, length);
        return new String(all.toByteArray(), UTF_8);
    }
}
