<vector xmlns:android="http://schemas.android.com/apk/res/android" android:width="48dp" android:height="48dp"
    android:viewportWidth="64" android:viewportHeight="64">
  <path android:fillColor="#ff0b6b80" android:pathData="M16,0h32q16,0 16,16v32q0,16 -16,16h-32q-16,0 -16,-16v-32q0,-16 16,-16z" />
  <path android:strokeColor="#ffffffff" android:strokeWidth="5" android:strokeLineCap="round" android:strokeLineJoin="round"
      android:pathData="M12,25q6.7,-8 13.3,0t13.4,0t13.3,0M12,40q6.7,-8 13.3,0t13.4,0t13.3,0" />
</vector>
