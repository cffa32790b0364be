{{- if ne .Values.site "witness" }}
{{- $region := .Values.site }}
{{- $labels := include "homeport.labels" (list . "node") }}
{{- $host := printf "$(NAME).%s.%s" $region (get .Values.domains $region) }}
{{- $founders := list }}
{{- $far := list }}
{{- range $i := until 3 }}
{{- $founders = append $founders (printf "%s-%d=%s:7102" $region $i (include "homeport.host" (list $ $region $i))) }}
{{- $far = append $far (printf "%s:7102" (include "homeport.host" (list $ (eq $region "east" | ternary "west" "east") $i))) }}
{{- end }}
{{- include "homeport.checkStrategy" . }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $region }}
spec:
  serviceName: {{ $region }}
  replicas: {{ .Values.nodes.count }}
  # No node is ready without the others.
  podManagementPolicy: Parallel
  # With that, a rolling update would stop a pod while another is not ready. An eviction obeys the budget below.
  # The null removes what Kubernetes had filled in for 0.2.0's chart.
  updateStrategy: {type: OnDelete, rollingUpdate: null}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      terminationGracePeriodSeconds: 50
      {{- include "homeport.pod" (list . .Values.nodes) | nindent 6 }}
      affinity:
        # In every namespace, since nodes of one name would share their page in /dev/shm.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              namespaceSelector: {}
              labelSelector:
                matchLabels: {app.kubernetes.io/name: homeport, app.kubernetes.io/component: node}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      initContainers:
        # Pods share one template, so their volume has the whole region's keys. Only this sidecar, which listens on no
        # port, mounts it. It hands the node its own folder, and any renewal, which a subPath would never see.
        - name: certs
          {{- include "homeport.image" . | nindent 10 }}
          restartPolicy: Always
          resources:
            limits: {cpu: 50m, memory: 32Mi}
          env:
            - name: NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          command:
            - /usr/bin/sh
            - -ec
            - |
              trap 'exit 0' TERM
              while true; do
                install -D -m 440 -t /own/next /region/"$NAME"/* && mv -f /own/next/* /own
                sleep 2
              done
          startupProbe:
            exec: {command: [/usr/bin/test, -e, /own/tls.key]}
            periodSeconds: 1
            failureThreshold: 60
          volumeMounts:
            - {name: region-certs, mountPath: /region, readOnly: true}
            - {name: own-certs, mountPath: /own}
      containers:
        - name: node
          {{- include "homeport.container" (list . .Values.nodes) | nindent 10 }}
          env:
            - name: NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          args:
            - node
            - --name=$(NAME)
            - --zone=$(ZONE)
            - --region={{ $region }}
            - {{ print "--cluster=" .Values.cluster | quote }}
            - --shards={{ .Values.shards }}
            - --bind=0.0.0.0
            - --http={{ $host }}:7100
            - --grpc={{ $host }}:7101
            - --peer={{ $host }}:7102
            - --founders={{ join "," $founders }}
            - --far={{ join "," $far }}
            {{- if .Values.domains.witness }}
            - --witness={{ include "homeport.host" (list . "witness" 0) }}:7102
            {{- end }}
            - --data=/var/lib/homeport
            - --certs=/etc/homeport-certs
            - --admin-token-file=/etc/homeport/admin.token
            - --log-format=json
            {{- range .Values.nodes.flags }}
            - {{ quote . }}
            {{- end }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/homeport}
            - {name: token, mountPath: /etc/homeport, readOnly: true}
            - {name: own-certs, mountPath: /etc/homeport-certs, readOnly: true}
            - {name: proof, mountPath: /dev/shm}
      volumes:
        # A pod's own /dev/shm goes with the pod. The machine's proves to the next pod that its disk is current.
        - name: proof
          hostPath: {path: /dev/shm, type: Directory}
        - name: own-certs
          emptyDir: {medium: Memory}
        - name: token
          projected:
            defaultMode: 288 # 0440
            sources:
              - secret:
                  name: homeport-admin
                  items: [{key: admin.token, path: admin.token}]
        - name: region-certs
          projected:
            defaultMode: 288 # 0440
            sources:
              {{- range $i := until (int .Values.nodes.count) }}
              - secret:
                  name: homeport-{{ $region }}-{{ $i }}
                  # One that is missing, as a removed node's may be, would stop the renewal of all the others.
                  optional: true
                  items:
                    {{- range list "ca.crt" "tls.crt" "tls.key" }}
                    - {key: {{ . }}, path: {{ $region }}-{{ $i }}/{{ . }}}
                    {{- end }}
              {{- end }}
  volumeClaimTemplates: {{- include "homeport.claim" .Values.nodes | nindent 4 }}
---
# A ready node says that another may be stopped, and never that two may.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $region }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
{{- end }}
