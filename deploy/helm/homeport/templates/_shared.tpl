{{/* The labels that select a site's pods of one role. Takes the root and the role. */}}
{{- define "homeport.labels" -}}
app.kubernetes.io/name: homeport
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* A pod's name in DNS. Takes the root, a site and the pod's number. */}}
{{- define "homeport.host" -}}
{{- $site := index . 1 -}}
{{- $domain := required (printf "domains.%s is empty" $site) (get (first .).Values.domains $site) -}}
{{ $site }}-{{ last . }}.{{ $site }}.{{ $domain }}
{{- end }}

{{/* The cluster.json of a pod that is a client of the founders. Takes the root. */}}
{{- define "homeport.clusterFile" -}}
{{- $regions := dict }}
{{- range $region := list "east" "west" }}
{{- $nodes := list }}
{{- range $i := until 3 }}
{{- $nodes = append $nodes (dict "grpc" (printf "%s:7101" (include "homeport.host" (list $ $region $i)))) }}
{{- end }}
{{- $_ := set $regions $region $nodes }}
{{- end }}
{{- dict "cluster_name" (toString .Values.cluster) "ca" "ca.crt" "regions" $regions | toJson }}
{{- end }}

{{/* What every pod has. Takes the root and the role's values. */}}
{{- define "homeport.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson (first .).Values.imagePullSecrets }}
nodeSelector: {{ toJson (last .).nodeSelector }}
tolerations: {{ toJson (last .).tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 7100
  runAsGroup: 7100
  fsGroup: 7100
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/* What every container has. Takes the root. */}}
{{- define "homeport.image" -}}
image: {{ .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/*
What every container that serves has. Takes the root and the role's values.
There is no liveness probe: a restart mends no fault here, and one of a whole region under load would be an outage.
*/}}
{{- define "homeport.container" -}}
{{ include "homeport.image" (first .) }}
resources: {{ toJson (last .).resources }}
readinessProbe:
  httpGet: {scheme: HTTPS, port: 7100, path: /readyz}
  periodSeconds: 2
  timeoutSeconds: 2
{{- end }}

{{/* The claim of a data volume. Takes the role's values. */}}
{{- define "homeport.claim" -}}
- metadata: {name: data}
  spec:
    accessModes: [ReadWriteOnce]
    {{- with .storageClass }}
    storageClassName: {{ quote . }}
    {{- end }}
    resources:
      requests: {storage: {{ quote .storage }}}
{{- end }}

{{/*
Helm 4 applies on the server, where a null cannot remove a field that Kubernetes has filled in. The nodes would be
refused after the gateways had been upgraded, so this stops before anything is changed. Takes the root.
*/}}
{{- define "homeport.checkStrategy" -}}
{{- $installed := lookup "apps/v1" "StatefulSet" .Release.Namespace .Values.site -}}
{{- $rolls := dig "spec" "updateStrategy" "rollingUpdate" nil $installed -}}
{{- if and $rolls (semverCompare ">=4.0.0-0" .Capabilities.HelmVersion.Version) -}}
{{- $patch := `{"spec":{"updateStrategy":{"type":"OnDelete","rollingUpdate":null}}}` -}}
{{- $command := printf "kubectl -n %s patch statefulset %s -p '%s'" .Release.Namespace .Values.site $patch -}}
{{- fail (print "Helm 4 cannot turn the nodes' rolling updates off. Run this, and upgrade again: " $command) -}}
{{- end -}}
{{- end }}
