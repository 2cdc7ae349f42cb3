package org.tidewater.app;

import android.content.Context;
import android.net.ConnectivityManager;
import android.net.Network;
import android.net.NetworkCapabilities;
import android.net.NetworkRequest;
import android.net.wifi.WifiInfo;
import android.net.wifi.WifiManager;
import javax.net.SocketFactory;
import org.tidewater.node.Node;

/** Holds on to the Wi-Fi, with or without internet, and tells the node its access point. */
final class Wifi extends ConnectivityManager.NetworkCallback {
    private final ConnectivityManager networks;
    private final WifiManager manager;
    private final WifiManager.MulticastLock multicast;
    private final WifiManager.WifiLock radio;
    private final Node node;
    private volatile Network network;

    Wifi(Context context, Node node) {
        this.node = node;
        networks = (ConnectivityManager) context.getSystemService(Context.CONNECTIVITY_SERVICE);
        manager = (WifiManager) context.getApplicationContext().getSystemService(Context.WIFI_SERVICE);
        multicast = manager.createMulticastLock("tidewater");
        radio = manager.createWifiLock(WifiManager.WIFI_MODE_FULL_HIGH_PERF, "tidewater");
        multicast.acquire();
        radio.acquire();
        networks.requestNetwork(new NetworkRequest.Builder().addTransportType(NetworkCapabilities.TRANSPORT_WIFI).build(), this);
    }

    void release() {
        networks.unregisterNetworkCallback(this);
        multicast.release();
        radio.release();
    }

    boolean isJoined() {
        return network != null;
    }

    /** Any other socket would leave by mobile data. */
    SocketFactory sockets() {
        Network joined = network;
        return joined == null ? SocketFactory.getDefault() : joined.getSocketFactory();
    }

    @Override
    public void onCapabilitiesChanged(Network changed, NetworkCapabilities capabilities) {
        network = changed;
        WifiInfo info = manager.getConnectionInfo();
        node.join(info == null ? null : info.getBSSID());
    }

    @Override
    public void onLost(Network lost) {
        network = null;
        node.join(null);
    }
}
