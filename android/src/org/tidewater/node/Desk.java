package org.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.SocketFactory;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SNIServerName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;
import org.json.JSONException;
import org.json.JSONObject;

/**
 * Carries the page's steps of an enrolment to a desk. The desk's code says where that is and which certificate it
 * has, so the phone installs none, and needs neither multicast DNS nor the right time.
 */
public final class Desk {
    private static final Pattern LINK = Pattern.compile("https://(([a-z0-9.-]+)(?::(\\d{1,5}))?)/#enrol=([\\w-]+\\.([\\w-]{22,}))");
    private static final int PIN_BYTES = 16;
    private static final int CONNECT_MS = 3000;
    private static final int ANSWER_MS = 60_000;

    private final String authority;
    private final String name;
    private final int port;
    private final String code;
    /** The start of the SHA-256 of its certificate, and then its IPv4 addresses. */
    private final byte[] directions;

    /** Throws IllegalArgumentException unless the link is a desk's code. */
    public Desk(String link) {
        Matcher parts = LINK.matcher(link);
        if (!parts.matches()) throw new IllegalArgumentException("this is no desk's code");
        authority = parts.group(1);
        name = parts.group(2);
        port = parts.group(3) == null ? 443 : Integer.parseInt(parts.group(3));
        code = parts.group(4);
        directions = Base64.getUrlDecoder().decode(parts.group(5));
    }

    /** Adds the code to an application, and gives the desk's answer, which may be a refusal. Both are JSON. */
    public String ask(String application, SocketFactory sockets) throws IOException, JSONException {
        String body = new JSONObject(application).put("code", code).toString();
        IOException failure = new IOException("the desk has no IPv4 address");
        for (int at = PIN_BYTES; at + 4 <= directions.length; at += 4) {
            InetAddress address = InetAddress.getByAddress(Arrays.copyOfRange(directions, at, at + 4));
            try (Socket plain = sockets.createSocket()) {
                plain.connect(new InetSocketAddress(address, port), CONNECT_MS);
                plain.setSoTimeout(ANSWER_MS);
                return post(plain, body);
            } catch (IOException | GeneralSecurityException error) {
                failure = new IOException(error);
            }
        }
        throw failure;
    }

    private String post(Socket plain, String body) throws IOException, GeneralSecurityException {
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, new TrustManager[] {new Pin()}, null);
        try (SSLSocket socket = (SSLSocket) tls.getSocketFactory().createSocket(plain, name, port, true)) {
            SSLParameters parameters = socket.getSSLParameters();
            parameters.setServerNames(Collections.<SNIServerName>singletonList(new SNIHostName(name)));
            socket.setSSLParameters(parameters);
            // In HTTP 1.0 the answer comes in one piece, and ends with the connection.
            String request = "POST /enrol HTTP/1.0\r\nHost: " + authority + "\r\nContent-Type: application/json\r\n"
                    + "Content-Length: " + body.getBytes(UTF_8).length + "\r\n\r\n" + body;
            socket.getOutputStream().write(request.getBytes(UTF_8));
            String[] answer = Api.readAll(socket.getInputStream()).split("\r\n\r\n", 2);
            if (answer.length < 2) throw new IOException("the desk has hung up");
            return answer[1];
        }
    }

    /** Trusts the one certificate that the code names. */
    private final class Pin implements X509TrustManager {
        @Override
        public void checkServerTrusted(X509Certificate[] chain, String kind) throws CertificateException {
            try {
                byte[] digest = MessageDigest.getInstance("SHA-256").digest(chain[0].getEncoded());
                if (Arrays.equals(Arrays.copyOf(digest, PIN_BYTES), Arrays.copyOf(directions, PIN_BYTES))) return;
            } catch (GeneralSecurityException error) {
                throw new CertificateException(error);
            }
            throw new CertificateException("it is not the desk that made the code");
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String kind) throws CertificateException {
            throw new CertificateException("this is a client");
        }

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return new X509Certificate[0];
        }
    }
}
