<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="starting">Iniciando…</string>
  <string name="running">A la escucha de mensajes</string>
  <string name="stop">Detener hasta que la abra</string>
  <string name="alarms">Pedidos de auxilio, órdenes y mensajes urgentes</string>
  <string name="chimes">Mensajes privados y menciones</string>
  <string name="silence">Silenciar</string>
  <string name="trial">Esta es la alarma de prueba</string>
  <string name="saved">Guardado en Descargas</string>
  <string name="not_saved">No se pudo guardar el archivo</string>
</resources>
