{{- if .Values.archive.claim }}
{{- $labels := include "homeport.labels" (list . "archive") }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: archive
data:
  cluster.json: {{ include "homeport.clusterFile" . | quote }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: archive
spec:
  # A folder has one writer.
  replicas: 1
  strategy: {type: Recreate}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "homeport.pod" (list . .Values.archive) | nindent 6 }}
      containers:
        - name: archive
          {{- include "homeport.image" . | nindent 10 }}
          resources: {{ toJson .Values.archive.resources }}
          args:
            - backup
            - --follow
            - /archive
            - {{ print "--keep=" .Values.archive.keep | quote }}
            - --metrics=:7190
            - --cluster=/etc/homeport/cluster.json
          env:
            - name: HOMEPORT_TOKEN
              valueFrom:
                secretKeyRef: {name: homeport-archive, key: token}
          ports:
            - {name: metrics, containerPort: 7190}
          volumeMounts:
            - {name: settings, mountPath: /etc/homeport, readOnly: true}
            - {name: archive, mountPath: /archive}
      volumes:
        - name: archive
          persistentVolumeClaim: {claimName: {{ quote .Values.archive.claim }}}
        - name: settings
          projected:
            defaultMode: 288 # 0440
            sources:
              - configMap: {name: archive}
              - secret: {name: homeport-archive}
{{- end }}
