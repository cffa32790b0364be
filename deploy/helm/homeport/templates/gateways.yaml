{{- if and (ne .Values.site "witness") .Values.gateways.count }}
{{- $name := print "gateway-" .Values.site }}
{{- $labels := include "homeport.labels" (list . "gateway") }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
data:
  cluster.json: {{ include "homeport.clusterFile" . | quote }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
spec:
  replicas: {{ .Values.gateways.count }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      terminationGracePeriodSeconds: 55
      {{- include "homeport.pod" (list . .Values.gateways) | nindent 6 }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      containers:
        - name: gateway
          {{- include "homeport.container" (list . .Values.gateways) | nindent 10 }}
          args:
            - gateway
            - --cluster=/etc/homeport/cluster.json
            - --region={{ .Values.site }}
            - --http=0.0.0.0:7100
            - --grpc=0.0.0.0:7101
            - --certs=/etc/homeport
            {{- range .Values.gateways.flags }}
            - {{ quote . }}
            {{- end }}
          # The service goes on sending new connections for a moment after a pod is deleted.
          lifecycle:
            preStop: {sleep: {seconds: 5}}
          volumeMounts:
            - {name: settings, mountPath: /etc/homeport, readOnly: true}
      volumes:
        - name: settings
          projected:
            defaultMode: 288 # 0440
            sources:
              - configMap: {name: {{ $name }}}
              - secret: {name: homeport-{{ $name }}}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
spec:
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: https, port: 7100}
    - {name: tls-grpc, port: 7101}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
{{- end }}
