# Gives each pod its name in DNS. Nodes must find each other before any is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Values.site }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "homeport.labels" (list . (eq .Values.site "witness" | ternary "witness" "node")) | nindent 4 }}
  ports:
    - {name: https, port: 7100}
    - {name: peer, port: 7102}
