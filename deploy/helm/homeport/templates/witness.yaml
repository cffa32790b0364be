{{- if eq .Values.site "witness" }}
{{- $labels := include "homeport.labels" (list . "witness") }}
{{- $host := include "homeport.host" (list . "witness" 0) }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: witness
spec:
  serviceName: witness
  replicas: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "homeport.pod" (list . .Values.witness) | nindent 6 }}
      containers:
        - name: witness
          {{- include "homeport.container" (list . .Values.witness) | nindent 10 }}
          args:
            - witness
            - {{ print "--cluster=" .Values.cluster | quote }}
            - --bind=0.0.0.0
            - --http={{ $host }}:7100
            - --peer={{ $host }}:7102
            - --data=/var/lib/homeport
            - --certs=/etc/homeport
            - --log-format=json
            {{- range .Values.witness.flags }}
            - {{ quote . }}
            {{- end }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/homeport}
            - {name: secrets, mountPath: /etc/homeport, readOnly: true}
      volumes:
        - name: secrets
          projected:
            defaultMode: 288 # 0440
            sources:
              - secret: {name: homeport-witness}
  volumeClaimTemplates: {{- include "homeport.claim" .Values.witness | nindent 4 }}
{{- end }}
