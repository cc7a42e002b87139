# Gives each node a name. Nodes must reach each other before they are ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    {{- include "baton.labels" . | nindent 4 }}
  ports:
    - {name: nodes, port: 7700}
    - {name: https, port: 8888}
---
# What clients connect to. A client stays with one broker, whose cache then serves its refreshes.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  sessionAffinity: ClientIP
  selector:
    {{- include "baton.labels" . | nindent 4 }}
    app.kubernetes.io/component: broker
  ports:
    - {name: https, port: 8888}
    - {name: postgres, port: 5432}
